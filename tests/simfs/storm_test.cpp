// Many users change a few names at once, while servers are killed and connections break.

#include "simfs/truth/truth.h"
#include "simfs/virtual_cluster.h"

namespace sheaf::simfs {
namespace {

constexpr uint32_t kMetadataServers = 4;
constexpr size_t kUsers = 12;
constexpr int kChangesPerUser = 120;

using Names = std::map<std::pair<Id, Bytes>, Entry>;

class Storm {
 public:
  explicit Storm(VirtualCluster& cluster) : cluster_(cluster), client_(*cluster.client) {
    for (uint64_t number = 0; number < cluster.generator.names(); ++number) {
      const Name name = cluster.generator.name(number);
      (name.entry.type == FileType::kDirectory ? directories_ : files_).push_back(name.entry.id);
      if (number > 0) start_[{name.parent, name.name}] = name.entry;
    }
    for (const auto& [place, entry] : start_) places_.push_back(place);
    for (uint32_t server = 0; server < kMetadataServers; ++server) EXPECT_EQ(client_.registerReader(server, "r"), 0);
  }

  void rage() {
    std::vector<std::unique_ptr<Client>> users(kUsers / 2);
    for (auto& user : users) user = cluster_.newClient(1h);
    cluster_.jitter = 200us;
    cluster_.break_chance = 0.003;
    race({[&] { parallelFor(kUsers, kUsers, [&](size_t user) { work(*users[user / 2]); }); },
          [this] { killServers(); }});
    cluster_.break_chance = 0;
    for (uint32_t server = 0; server < kMetadataServers; ++server) cluster_.start(server);
  }

  // The tree is whole, is what ground truth says, and has each acknowledged change logged once.
  void check() {
    const Names names = walk();
    EXPECT_EQ(names, replay());
    std::map<Id, uint32_t> links{{directories_[0], 1}};
    for (const auto& [place, entry] : names) ++links[entry.id];
    for (const auto* ids : {&directories_, &files_}) {
      for (const Id id : *ids) {
        Inode inode;
        EXPECT_EQ(client_.getAttributes(id, inode) == 0 ? inode.attributes.links : 0, links[id]);
      }
    }
    std::map<Record::Kind, size_t> logged;
    for (uint32_t server = 0; server < kMetadataServers; ++server) {
      std::vector<Record> records;
      client_.readLog(server, "r", 1, UINT64_MAX, records);
      for (const Record& record : records) ++logged[record.kind];
    }
    // Renaming one of a file's names onto another succeeds, and does nothing.
    EXPECT_LE(logged[Record::kRename], acknowledged_[Record::kRename]);
    EXPECT_GE(logged[Record::kRename], fresh_renames_);
    logged[Record::kRename] = acknowledged_[Record::kRename];
    EXPECT_EQ(logged, acknowledged_);
    EXPECT_GT(fresh_renames_, 10);
  }

 private:
  template <typename T>
  T pick(const std::vector<T>& from) {
    return from[from.size() - 1 - cluster_.random() % std::min<size_t>(from.size(), 40)];
  }

  void work(Client& client) {
    for (int i = 0; i < kChangesPerUser; ++i) {
      const auto kind = static_cast<Record::Kind>(cluster_.random() % 8);
      const std::pair<Id, Bytes> place(pick(directories_), fmt::format("n{}", cluster_.random() % 4));
      const auto [old_directory, old_name] = pick(places_);
      Errno error = 0;
      if (kind == Record::kLink) {
        error = client.link(pick(files_), place.first, place.second);
      } else if (kind == Record::kUnlink) {
        error = client.unlink(old_directory, old_name);
      } else if (kind == Record::kAttributes) {
        error = client.setAttributes(pick(directories_), {.uid = i});
      } else if (kind == Record::kCreate) {
        error = create(client, place.first, place.second);
      } else {
        error = client.rename(old_directory, old_name, place.first, place.second, i % 2 == 0);
        fresh_renames_ += error == 0 && i % 2 == 1 ? 1 : 0;
      }
      if (error != 0) continue;
      ++acknowledged_[kind > Record::kAttributes ? Record::kRename : kind];
      if (kind != Record::kUnlink && kind != Record::kAttributes) places_.push_back(place);
    }
  }

  Errno create(Client& client, Id directory, ByteView name) {
    const bool is_directory = cluster_.random() % 3 > 0;
    Attributes attributes{.type = is_directory ? FileType::kDirectory : FileType::kRegular};
    attributes.layout.directory_stripes = cluster_.random() % 4;
    File made;
    const Errno error = client.create(directory, name, attributes, false, Access::kRead, made);
    if (error == 0) (is_directory ? directories_ : files_).push_back(made.id);
    return error;
  }

  void killServers() {
    while (true) {
      sleepFor(Duration(cluster_.random() % 100'000'000));
      const size_t server = cluster_.random() % kMetadataServers;
      cluster_.kill(server);
      sleepFor(cluster_.random() % 8 == 0 ? 1500ms : 1ms);
      cluster_.start(server);
    }
  }

  Names walk() {
    Names names;
    for (std::vector<Id> pending{directories_[0]}; !pending.empty();) {
      const Id directory = pending.back();
      pending.pop_back();
      for (const auto& [name, entry] : listAll(client_, directory, 3)) {
        EXPECT_TRUE(names.emplace(std::pair(directory, name), entry).second);
        if (entry.type == FileType::kDirectory) pending.push_back(entry.id);
      }
    }
    return names;
  }

  Names replay() {
    std::multimap<Stamp, NameEvent> events;
    Truth(client_).scan({.name = [&](Stamp stamp, const NameEvent& event) { events.emplace(stamp, event); }});
    Names names = start_;
    for (const auto& [stamp, event] : events) {
      Entry& entry = names[{event.parent, event.name}];
      EXPECT_EQ(entry.id, event.previous);
      entry = event.entry;
    }
    std::erase_if(names, [](const auto& name) { return name.second.id == 0; });
    return names;
  }

  VirtualCluster& cluster_;
  Client& client_;
  Names start_;
  std::vector<Id> directories_;
  std::vector<Id> files_;
  std::vector<std::pair<Id, Bytes>> places_;
  std::map<Record::Kind, size_t> acknowledged_;
  size_t fresh_renames_ = 0;
};

// SIMFS_SEEDS asks for more.
TEST(Storm, NoChangeIsLostMadeTwiceOrLeftHalfMade) {
  const char* wanted = std::getenv("SIMFS_SEEDS");
  for (uint64_t seed = 1; seed <= (wanted != nullptr ? std::stoull(wanted) : 25) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    VirtualCluster::run({seed, kMetadataServers, 1, 30, Sizes::kTiny, 6, 3, 4, 2}, [](VirtualCluster& cluster) {
      Storm storm(cluster);
      storm.rage();
      storm.check();
    });
  }
}

}  // namespace
}  // namespace sheaf::simfs
