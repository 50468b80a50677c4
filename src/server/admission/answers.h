#pragma once

#include <array>
#include <vector>

#include "server/admission/request.h"

namespace ranpool::server {

/// Answered requests, until their shard collects them.
class Answers {
 public:
  Answers(int shards, std::size_t most) : shards_(shards) {
    for (auto& directions : shards_) {
      for (auto& answers : directions) answers.reserve(most);
    }
  }

  void add(Direction direction, Request request, Request::Answer answer) {
    request.answer = answer;
    of(direction, request.place.shard).push_back(request);
  }
  std::vector<Request>& of(Direction direction, int shard) {
    return shards_[shard][static_cast<std::size_t>(direction)];
  }

 private:
  std::vector<std::array<std::vector<Request>, 2>> shards_;
};

}  // namespace ranpool::server
