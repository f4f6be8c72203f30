#pragma once

// A worker's kinds of task, each with the functions that run and salvage it.

#include <functional>
#include <map>
#include <memory>

#include "engine/partition.h"

namespace sheaf {

class TaskKinds {
 public:
  using Handler = std::function<void(const Task&, Step&)>;

  // Without `salvage`, a task that keeps killing its walker stops the run.
  void add(AnyKind kind, Handler run, Handler salvage = {}) {
    const bool added = kinds_.insert({kind.value, {std::move(run), std::move(salvage)}}).second;
    SHEAF_ASSERT(added);
  }

  // The same for functions that take what their tasks share, and a task's decoded state. `tools` must outlive this.
  template <typename Tools, typename State, typename Salvaged = State>
  void add(AnyKind kind, Tools& tools, void (*run)(Tools&, State, Step&),
           void (*salvage)(Tools&, Salvaged, Step&) = nullptr) {
    add(kind, bind(tools, run), salvage ? bind(tools, salvage) : Handler());
  }

  // The same for a method.
  template <typename Tools, typename State>
  void add(AnyKind kind, Tools& tools, void (Tools::*run)(State, Step&)) {
    add(kind, [&tools, run](const Task& task, Step& step) {
      (tools.*run)(decode<std::remove_cvref_t<State>>(task.state), step);
    });
  }

  // Makes what some tasks share, which lives as long as this.
  template <typename Tools, typename... Arguments>
  Tools& own(Arguments&&... arguments) {
    const auto tools = std::make_shared<Tools>(std::forward<Arguments>(arguments)...);
    owned_.push_back(tools);
    return *tools;
  }

  void run(const Task& task, Step& step) const { find(task).first(task, step); }

  // False if the kind cannot be salvaged.
  bool salvage(const Task& task, Step& step) const {
    const Handler& handler = find(task).second;
    if (handler) handler(task, step);
    return handler != nullptr;
  }

 private:
  template <typename Tools, typename State>
  static Handler bind(Tools& tools, void (*function)(Tools&, State, Step&)) {
    return [&tools, function](const Task& task, Step& step) {
      function(tools, decode<std::remove_cvref_t<State>>(task.state), step);
    };
  }

  const std::pair<Handler, Handler>& find(const Task& task) const {
    const auto found = kinds_.find(task.kind);
    if (found == kinds_.end()) Decoder::malformed();
    return found->second;
  }

  std::vector<std::shared_ptr<void>> owned_;
  std::map<uint8_t, std::pair<Handler, Handler>> kinds_;
};

}  // namespace sheaf
