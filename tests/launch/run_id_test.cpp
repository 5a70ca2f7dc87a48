#include "launcher/run_id.hpp"

#include <gtest/gtest.h>

#include "landfall/error.hpp"

namespace landfall {
namespace {

bool precedes(const char* first, const char* second) { return RunId{first}.precedes({second}); }

TEST(RunId, IsOrderedByTheValueOfItsCount) {
  EXPECT_TRUE(precedes("a.9", "a.10"));
  EXPECT_TRUE(precedes("a.0", "a.1"));
  EXPECT_TRUE(precedes("a.009", "a.10"));
  EXPECT_TRUE(precedes("v1.2.7", "v1.2.8"));
  EXPECT_TRUE(precedes("a.99999999999999999999998", "a.99999999999999999999999"));
  EXPECT_FALSE(precedes("a.10", "a.9"));
  EXPECT_FALSE(precedes("a.07", "a.7"));
}

TEST(RunId, HasNoOrderWithoutACountOrUnderAnotherName) {
  EXPECT_FALSE(precedes("a.1", "b.2"));
  EXPECT_FALSE(precedes("a", "a.2"));
  EXPECT_FALSE(precedes("a-1", "a-2"));
  EXPECT_FALSE(precedes("1", "2"));
  EXPECT_FALSE(precedes("v1.2.7", "v1.3.8"));
}

TEST(RunId, IsRefusedIfAPartIsMissing) {
  for (const char* text : {"", "a.", ".7", "a b", "a\n"}) EXPECT_THROW(parse_run_id(text), Error);
  EXPECT_THROW(parse_run_id(std::string(201, 'a')), Error);
}

}  // namespace
}  // namespace landfall
