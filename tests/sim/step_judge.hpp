#pragma once

#include "base/block_part.hpp"
#include "letter_judge.hpp"
#include "pages.hpp"
#include "part.hpp"

namespace landfall::sim {

enum class Result { pending, success, mismatch, failure };

/// Holds collectives to P1, P2, P5 and P6. It keeps a shadow of what each rank's areas must hold.
class StepJudge {
 public:
  StepJudge(const Script& script, const Heaps& heaps, LetterJudge& letters);

  /// The member gives up its receive area.
  const Part& on_open(int call, int member);
  /// Fills that share of each block in the member's send area. The rest has an older step's bytes.
  void on_ready(int call, int member, Fraction share);
  /// Fills all of it.
  void on_start(int call, int member);
  void on_vote(int call, int member);
  void on_result(int call, int member, Result result, Bytes values = {});
  /// After an error the owner may overwrite what it was sending.
  void reuse_send_area(int call, int member);
  void on_withdraw(int call, int member);
  /// From now on the place may hold the old bytes or the new, until a step vouches for them.
  void on_write(const Touch& touch) { unsettled_[touch.target].push_back(&touch); }
  void on_got(int call, const Touch& touch, Bytes got) const;
  /// The owner reads its receive area late, and then reuses both buffers.
  void on_read(int call, int member);

  /// Nothing may have changed outside the rank's open regions.
  void check_areas(int rank, const char* promise) const;
  /// Ranks of one circle must agree on which steps succeeded.
  void check_agreement(const std::vector<int>& circles, const char* promise) const;
  std::uint64_t successes() const { return successes_; }
  /// Of the results of all reductions.
  std::uint64_t digest() const;

 private:
  struct Attendance {
    Part part;
    std::size_t earlier_puts = 0;
    bool voted = false;
    Result result = Result::pending;
  };

  struct Record {
    std::vector<Attendance> members;
    std::size_t starters = 0;
    bool had_early_vote = false;  ///< Before the last member had started.
    bool succeeded = false;
    std::vector<std::byte> values;
  };

  struct Area {
    bool used = false;
    bool open = false;
  };

  Attendance& attendance(int call, int member) { return records_[call].members[member]; }
  int rank_of(int call, int member) const {
    return script_.teams[script_.calls[call].team][member];
  }
  std::string name(int call) const;
  std::byte* shadow(int rank, std::uint64_t offset) const;
  void write(int rank, int area, std::uint64_t offset, Bytes bytes);
  void overwrite(int call, int member, int area, const Buffer& buffer);
  /// Ends the doubt about what the call's touches wrote to `rank`.
  void settle(int call, int rank, bool before);
  void adopt(int rank, const Extent& place) const;
  void check_blocks(int call, int member, const char* promise);
  void check_committed(int call);
  void check_reduction(int call, Bytes values) const;

  const Script& script_;
  const Heaps& heaps_;
  LetterJudge& letters_;
  std::vector<Record> records_;
  std::vector<std::array<Area, Script::kAreas>> areas_;
  std::vector<std::vector<const Touch*>> unsettled_;  ///< By target.
  Pages shadows_;
  std::uint64_t successes_ = 0;
};

}  // namespace landfall::sim
