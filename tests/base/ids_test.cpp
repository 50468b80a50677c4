#include "base/ids.h"

#include <gtest/gtest.h>

namespace ranpool {
namespace {

TEST(NodeId, ParsesEachKindOfName) {
  EXPECT_EQ(NodeId::parse("server-39"), NodeId::server(39));
  EXPECT_EQ(NodeId::parse("site-239"), NodeId::site(239));
  EXPECT_EQ(NodeId::parse("upper-0"), NodeId::upper(0));
  EXPECT_EQ(NodeId::parse("switch"), NodeId::the_switch());
}

TEST(NodeId, RefusesWhatIsNotAName) {
  for (const char* name : {"", "nobody", "server", "server-", "server--1", "server-+1", "server-1x",
                           "site-1.5", "switch-0", "router-1", "site-16383", "site-99999999999999999999"}) {
    EXPECT_FALSE(NodeId::parse(name).has_value()) << name;
  }
}

TEST(NodeId, EveryIdSurvivesItsNameAndItsRawValue) {
  for (const NodeKind kind : {NodeKind::kServer, NodeKind::kSite, NodeKind::kUpper}) {
    for (int index = 0; index <= NodeId::kMaxIndex; ++index) {
      const NodeId id(kind, index);
      ASSERT_TRUE(id);
      ASSERT_EQ(id.kind(), kind);
      ASSERT_EQ(id.index(), index);
      ASSERT_EQ(NodeId::parse(id.name()), id);
      ASSERT_EQ(NodeId::from_raw(id.raw()), id);
    }
  }
}

TEST(NodeId, DefaultIsNobody) {
  const NodeId nobody;
  EXPECT_FALSE(nobody);
  EXPECT_FALSE(NodeId::from_raw(nobody.raw()));
  EXPECT_EQ(nobody.name(), "nobody");
  EXPECT_NE(nobody, NodeId::the_switch());
}

TEST(NodeId, SortsByKindThenNumber) {
  EXPECT_LT(NodeId::server(2), NodeId::server(10));
  EXPECT_LT(NodeId::server(NodeId::kMaxIndex), NodeId::site(0));
}

}  // namespace
}  // namespace ranpool
