// What is written to the store, at the largest settings.
#include <gtest/gtest.h>

#include "membership/petition.h"
#include "protocol/petition_messages.h"
#include "support/open_bug.h"

namespace ranpool::membership {
namespace {

TEST(Petition, TheLargestIsOneThatAServerPassesOn) {
  using protocol::Settings;
  constexpr int kDu = Settings::kMaxUppers - 1;
  constexpr std::uint64_t kId = UINT64_MAX;
  const node::LedgerNames names = {{kDu, kId}};
  node::Turn turn{.number = UINT32_MAX,
                  .value = kId,
                  .unheard = {Settings::kMaxServers - 1},
                  .refused = names,
                  .adoption = {kId, names, names},
                  .warrant = UINT32_MAX,
                  .empty_storage = names};
  turn.pages.fill(kId);
  turn.accepted.fill(kId);
  Petition petition;
  petition.from.turns[kDu] = turn;
  petition.from.folders[NodeId::site(kDu)] = kId;
  petition.to = petition.from;
  petition.drained = {NodeId::site(kDu), NodeId::upper(kDu)};
  EXPECT_LE(petition.text({.epoch = INT64_MAX}).size(), protocol::Petition::kMostBytes);
}

TEST(TurnBook, ThatOfTheLargestPoolFitsOneRequestToEtcd) {
  constexpr std::size_t kEtcdsDefault = std::size_t{1536} << 10;
  protocol::Settings settings;
  settings.uppers = protocol::Settings::kMaxUppers;
  TurnBook book;
  for (int site = 0; site < protocol::Settings::kMaxSites; ++site) {
    book.turns[site] = {
        .number = 1, .value = UINT64_MAX, .holder = {site % settings.uppers, UINT64_MAX, 1}, .warrant = 2};
    book.folders[NodeId::site(site)] = UINT64_MAX;
  }
  for (int server = 0; server < protocol::Settings::kMaxServers; ++server)
    book.servers[server].start = {UINT64_MAX, 1};
  const test::OpenBug bug("O8208");
  EXPECT_LE(book.json(settings).size(), kEtcdsDefault);
}

}  // namespace
}  // namespace ranpool::membership
