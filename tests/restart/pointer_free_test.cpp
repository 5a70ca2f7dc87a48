#include "landfall/pointer_free.hpp"

#include <gtest/gtest.h>

#include <array>
#include <bitset>
#include <chrono>
#include <complex>
#include <span>
#include <string_view>
#include <vector>

namespace landfall {
namespace {

// NOLINTBEGIN(modernize-avoid-c-arrays,google-explicit-constructor)
struct Empty {};
struct Particle {
  double place[3];
  int kind = 1;
};
template <class Member>
struct First {
  Member member;
  int rest;
};
template <class Member>
struct Last {
  Empty empty;
  std::complex<double> phase;
  std::optional<int> seed;
  Particle particle;
  Member member;
};
template <class Member>
struct AfterArray {
  Particle field[100][10];
  std::array<float, 1000> row;
  Member member;
};
template <class Member>
struct Derived : First<Member> {
  int more;
};
template <class Member>
struct InArray {
  int count;
  First<Member> cells[2][2];
};

/// How many of the ways to hold a `Member` are refused.
template <class... Ways>
constexpr int kRefused = (int{!PointerFree<Ways>} + ...);
template <class Member>
constexpr int kRefusedWays =
    kRefused<Member, First<Member>, Last<Member>, AfterArray<Member>, Derived<Member>,
             InArray<Member>, First<Last<Member>>, std::array<Member, 3>, Member[2],
             std::optional<First<Member>>, std::pair<int, Member>>;
constexpr int kWays = 11;

template <class... Member>
void expect_refused(int ways) {
  EXPECT_EQ(std::vector<int>{kRefusedWays<Member>...}, std::vector<int>(sizeof...(Member), ways));
}

TEST(PointerFree, FindsAPointerWhereverAnAggregateHoldsIt) {
  expect_refused<double*, const char*, void* const, void (*)(), void (Empty::*)(),
                 std::span<double>, std::string_view, std::optional<int*>, std::variant<int, int*>,
                 std::vector<int>::iterator>(kWays);
}

template <class Member>
struct Huge {
  Particle field[1000][1000];
  Member member;
};

TEST(PointerFree, LooksPastArraysOfAnySize) {
  EXPECT_FALSE(PointerFree<Huge<int*>>);
  EXPECT_FALSE(PointerFree<Huge<std::reference_wrapper<int>>>);
  EXPECT_TRUE(PointerFree<Huge<std::complex<double>>>);
}

TEST(PointerFree, FindsMembersThatHaveNoDefault) {
  expect_refused<std::reference_wrapper<int>, std::span<int, 3>>(kWays);
  EXPECT_FALSE(PointerFree<First<int&>>);
  EXPECT_FALSE(PointerFree<Last<int&>>);
}

template <class Member>
struct Wide {
  int a0, a1, a2, a3, a4, a5, a6, a7, a8, a9, b0, b1, b2, b3, b4, b5, b6, b7, b8, b9, c0, c1, c2,
      c3;
  int d0, d1, d2, d3, d4, d5, d6, d7, d8, d9, e0, e1, e2, e3, e4, e5, e6, e7, e8, e9, f0, f1, f2,
      f3;
  int g0, g1, g2, g3, g4, g5, g6, g7, g8, g9, h0, h1, h2, h3, h4, h5, h6, h7, h8, h9, i0, i1, i2,
      i3;
  Member member;
};

TEST(PointerFree, LooksAtMoreThan64Members) {
  EXPECT_FALSE(PointerFree<Wide<int*>>);
  EXPECT_TRUE(PointerFree<Wide<int>>);
}

struct Bits {
  unsigned low : 3, : 2, high : 9;
  union {
    int whole;
    float real;
  };
  volatile int flag;
  const int limit;
};
/// It takes a pointer, but keeps none.
class Name {
 public:
  Name() = default;
  Name(const char* text) : letters_{*text} {}

 private:
  [[maybe_unused]] char letters_[8] = {};
};
struct Greedy {
  template <class T>
  Greedy(T /*unused*/) {}
};
struct Dual {
  Dual() = default;
  template <std::convertible_to<double> Number>
  constexpr Dual(Number number) : value(number) {}
  double value, slope;
};
struct DualWithoutDefault {
  template <std::convertible_to<double> Number>
  constexpr DualWithoutDefault(Number number) : value(number) {}
  double value;
};
/// Its iterator makes views of the letters that it holds.
class Names {
 public:
  struct Iterator {
    using value_type = std::string_view;     // NOLINT(readability-identifier-naming)
    using difference_type = std::ptrdiff_t;  // NOLINT(readability-identifier-naming)
    value_type operator*() const { return *at; }
    Iterator& operator++() { return *this = {at + 1}; }
    Iterator operator++(int) { return {at++}; }
    bool operator==(const Iterator&) const = default;
    const char (*at)[8];
  };
  Iterator begin() const { return {names_}; }
  Iterator end() const { return {names_ + 4}; }

 private:
  char names_[4][8];
};
struct Metres {
  explicit Metres(double length) : value(length) {}
  double value;
};
struct MoveOnly {
  MoveOnly() = default;
  MoveOnly(MoveOnly&&) = default;
};
struct CopyOnly {
  CopyOnly() = default;
  CopyOnly(const CopyOnly&) = default;
  CopyOnly(CopyOnly&&) = delete;
};
enum class Colour { red };
using Vector = float __attribute__((vector_size(16)));
template <class Member>
class Hidden {
 public:
  explicit constexpr Hidden(Member member) : member_(member) {}

 private:
  [[maybe_unused]] Member member_;
};
template <class Member>
struct NoLiteral {
  explicit NoLiteral(Member given) : member(given) {}
  Member member;
};
template <class Member>
union Either {
  double number;
  Member member;
};
template <class Member>
struct Late {
  double field[300];
  Metres without_default;
  Member member;
};
struct Callback {
  Callback() = default;
  template <class T>
  Callback(const T& given) : target(&given) {}
  const void* target;
};
// NOLINTEND(modernize-avoid-c-arrays,google-explicit-constructor)

}  // namespace

template <>
inline constexpr bool kIsPlainData<Either<long>> = true;

namespace {

TEST(PointerFree, RefusesAPointerThatNoAggregateShows) {
  expect_refused<Hidden<int*>, NoLiteral<int*>, Either<int*>, Late<int*>, First<const int&>>(kWays);
  EXPECT_FALSE(PointerFree<Last<Callback>>);
  expect_refused<Hidden<double>, Either<long>>(0);
}

// NOLINTBEGIN(modernize-avoid-c-arrays)
template <class Member>
struct Between {
  Between() = default;
  double before[2];
  Member member[1];
  char after[8];
};
#pragma pack(push, 1)
template <class Member>
struct Packed {
  Packed() = default;
  char before;
  Member member[1];
};
#pragma pack(pop)
struct alignas(64) Padded {
  Padded() = default;
  Colour colour;
  unsigned flags : 3;
  double place[3];
};
// NOLINTEND(modernize-avoid-c-arrays)

TEST(PointerFree, RefusesAnArrayOfPointersThatNoAggregateShows) {
  expect_refused<Between<int*>, Between<void (*)()>, Between<First<int*>>, Packed<int*>,
                 Hidden<std::array<const char*, 3>>, Late<std::array<int*, 1>>>(kWays);
  expect_refused<Between<long>, Between<Particle>, Between<std::complex<double>>, Packed<double>,
                 Padded, Hidden<std::array<std::uint16_t, 1000>>>(0);
}

TEST(PointerFree, JudgesAnAnonymousUnion) {
  struct Cell {
    int kind;
    union {
      double depth;
      int* place;
    };
  };
  EXPECT_FALSE(PointerFree<Cell>);
}

TEST(PointerFree, AcceptsWhatTheCompilerShowsToBePlain) {
  EXPECT_TRUE(PointerFree<Hidden<Particle>>);
  EXPECT_TRUE(PointerFree<Derived<Greedy>>);
#ifndef __clang__  // It judges only literal types.
  EXPECT_TRUE(PointerFree<NoLiteral<double>>);
  EXPECT_TRUE(PointerFree<Late<int>>);
#endif
}

template <class Member>
constexpr int kRefusedBesideOptional = kRefused<Last<Member>, First<Last<Member>>>;

TEST(PointerFree, RefusesNoPlainData) {
  expect_refused<bool, std::uintptr_t, long double, Colour, Empty, Particle, Name,
                 std::optional<Name>, Metres, MoveOnly, CopyOnly, Vector, int Particle::*,
                 std::complex<float>, std::bitset<70>, std::chrono::seconds,
                 std::chrono::system_clock::time_point, std::optional<bool>,
                 std::variant<int, Name>, std::array<int, 0>>(0);
  expect_refused<Dual, const Dual, Names>(0);
  // known.plain-data-is-refused has the five ways that are left out.
  EXPECT_EQ(kRefusedWays<Bits>, kRefused<Derived<Bits>>);
  EXPECT_EQ(kRefusedWays<Greedy>, kRefusedBesideOptional<Greedy>);
  EXPECT_EQ(kRefusedWays<DualWithoutDefault>, kRefusedBesideOptional<DualWithoutDefault>);
#ifndef __clang__  // Before 16, it cannot compile the views of libstdc++.
  expect_refused<std::ranges::iota_view<int, int>>(0);
#endif
}

}  // namespace
}  // namespace landfall
