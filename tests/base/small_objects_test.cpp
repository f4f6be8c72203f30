#include <gtest/gtest.h>
#include <malloc.h>

#include <memory>
#include <random>
#include <thread>
#include <vector>

#include "base/bytes.h"

namespace sheaf {
namespace {

TEST(SmallObjects, WhatOtherThreadsFreeIsUsedAgainAndMallocIsNotAsked) {
  struct Object {
    char bytes[1000];
  };
  std::vector<std::unique_ptr<Object>> objects(2000);
  // Together they are larger than the arena.
  for (int round = 0; round < 32; ++round) {
    const size_t before = ::mallinfo2().uordblks;
    for (auto& object : objects) object = std::make_unique<Object>();
    ASSERT_LE(::mallinfo2().uordblks, before);
    std::vector<std::jthread> threads(4);
    for (size_t first = 0; first < threads.size(); ++first) {
      threads[first] = std::jthread([&, first] {
        for (size_t i = first; i < objects.size(); i += 4) objects[i].reset();
      });
    }
  }
}

TEST(SmallObjects, NoTwoOverlapWithinTheArenaOrBeyond) {
  std::mt19937 random(1);
  std::vector<Bytes> objects(30'000);
  const auto letterOf = [](size_t i) { return static_cast<char>(i % 251); };
  for (size_t step = 0; step < 3 * objects.size(); ++step) {
    const size_t i = random() % objects.size();
    Bytes(16 + random() % (5 * kKiB), letterOf(i)).swap(objects[i]);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(objects[i].data()) % alignof(std::max_align_t), 0U);
  }
  for (size_t i = 0; i < objects.size(); ++i) ASSERT_EQ(objects[i], Bytes(objects[i].size(), letterOf(i)));
}

}  // namespace
}  // namespace sheaf
