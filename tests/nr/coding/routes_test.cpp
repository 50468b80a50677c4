#include "nr/coding/routes.h"

#include <gtest/gtest.h>

#include <memory>

namespace ranpool::nr {
namespace {

/// Follows routes with a label in place of each column's beliefs.
class Walk {
 public:
  explicit Walk(const Code& code) : code_(code) {
    for (int column = 0; column < shared_columns(code.graph); ++column) buffers_[column] = {column, 0};
  }

  /// Calls `after_core_row` with the number of each, in their order of use.
  template <class Use>
  void iterate(const Routes& routes, const Routes::Table& turns, Use after_core_row) {
    int at = 0;
    int core_rows = 0;
    for (const Routes::Row row : routes.rows()) {
      const auto before = buffers_;
      for (const Edge edge : lifted_graph(code_).row(row.index)) {
        const Label read = turned(before[routes.from[at]], turns[at]);
        EXPECT_EQ(read, (Label{edge.column, edge.shift}));
        buffers_[routes.from[at]] = {};
        buffers_[routes.to[at++]] = read;
      }
      if (row.index < kCoreRows) after_core_row(core_rows++);
    }
  }

  void expect_natural_order(const Routes::Exits& exits) const {
    for (int column = 0; column < shared_columns(code_.graph); ++column)
      EXPECT_EQ(turned(buffers_[exits.from[column]], exits.turn[column]), (Label{column, 0}));
  }

 private:
  struct Label {
    int column = -1;
    int rotation = 0;

    bool operator==(const Label&) const = default;
  };

  Label turned(Label label, int turn) const { return {label.column, (label.rotation + turn) % code_.z}; }

  Code code_;
  std::array<Label, Routes::kBuffers> buffers_;
};

TEST(Routes, BringEachEdgeItsColumnAndTheMessageOutAfterAnyCoreRow) {
  const auto all = std::make_unique<Routes>();
  const auto core = std::make_unique<Routes>();
  for (const BaseGraph graph : {BaseGraph::k1, BaseGraph::k2}) {
    for (const int z : {7, 64, 208, 384}) {
      const Code code{.graph = graph, .z = z};
      core->plan(code, kCoreRowBits, 0, 1);
      for (int rows = kCoreRows; rows <= row_count(graph); ++rows) {
        SCOPED_TRACE(testing::Message()
                     << "graph " << static_cast<int>(graph) << ", Z " << z << ", rows " << rows);
        all->plan(code, (std::uint64_t{1} << rows) - 1, 0, 1);
        Walk walk(code);
        for (const Routes::Table* turns : {&all->first_turn, &all->turn}) {
          walk.iterate(*all, *turns, [](int /*row*/) {});
          walk.expect_natural_order(core->exits.back());
          walk.iterate(*core, core->turn, [&](int row) { walk.expect_natural_order(core->exits[row]); });
        }
      }
    }
  }
}

}  // namespace
}  // namespace ranpool::nr
