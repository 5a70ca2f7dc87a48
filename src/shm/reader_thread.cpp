#include "shm/reader_thread.hpp"

#include <sodium.h>
#include <sys/uio.h>

#include "base/clock.hpp"
#include "base/quiet_thread.hpp"
#include "base/silence.hpp"
#include "shm/rank_queues.hpp"

namespace landfall {
namespace {

constexpr std::size_t kMostStretches = 256;

/// The kernel puts the first and last bytes of a stretch here, and the rest straight in its place.
/// It copies in order, and stops at the first page that it cannot write. So once these are
/// read-only, no further stretch can begin, and they show whether one is half done.
struct Ends {
  using End = std::array<std::byte, kCacheLine>;

  End first;
  End last;
};
using AllEnds = std::array<Ends, kMostStretches>;

struct Unmap {
  void operator()(AllEnds* ends) const { munmap(ends, sizeof *ends); }
};

std::unique_ptr<AllEnds, Unmap> map_ends() {
  void* pages =
      mmap(nullptr, sizeof(AllEnds), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) throw std::bad_alloc();
  return std::unique_ptr<AllEnds, Unmap>(static_cast<AllEnds*>(pages));
}

bool has_middle(std::span<std::byte> place) { return place.size() > sizeof(Ends); }

}  // namespace

class ReaderThread::Batch {
 public:
  enum class State { open, asked, stopped };

  Batch() { randombytes_buf(unwritten_.data(), unwritten_.size()); }

  bool add(RankQueues& owner, ProcessMemory::Stretches stretches) {
    if (stretch_count_ + stretches.size() > kMostStretches || stretches.empty()) return false;
    const std::size_t first = stretch_count_;
    for (const auto& [address, local] : stretches) {
      if (stretch_count_ != first) {
        auto& [start, place] = stretches_[stretch_count_ - 1];
        if (start + place.size() == address && place.data() + place.size() == local.data()) {
          place = {place.data(), place.size() + local.size()};
          continue;
        }
      }
      (*ends_)[stretch_count_] = {unwritten_, unwritten_};
      stretches_[stretch_count_++] = {address, local};
    }
    reads_[read_count_++] = {&owner, owner.pid, owner.gate, first, stretch_count_};
    return true;
  }
  bool empty() const { return read_count_ == 0; }

  /// The thread's life.
  void serve() {
    for (std::uint32_t rings = asked.rings(); state != State::stopped; rings = asked.rings()) {
      if (State expected = State::asked; state == expected) {
        for (done_ = 0; done_ < read_count_ && carry_out(reads_[done_]);) ++done_;
        if (!state.compare_exchange_strong(expected, State::open)) return;
        answered.ring();
      }
      asked.wait(rings, std::chrono::hours(1));
    }
  }

  /// Moves the ends to their places, and empties the batch.
  std::size_t finish() {
    if (is_refused_) reads_[done_].owner->is_out_of_reach.store(true);
    for (std::size_t index = 0; done_ != 0 && index < reads_[done_ - 1].end; ++index) {
      const std::span place = stretches_[index].local;
      const Ends& ends = (*ends_)[index];
      if (has_middle(place)) {
        std::ranges::copy(ends.first, place.begin());
        std::ranges::copy_backward(ends.last, place.end());
      } else {
        std::memcpy(place.data(), &ends, place.size());
      }
    }
    read_count_ = stretch_count_ = 0;
    return done_;
  }

  /// True if nothing more can land, though the thread may still be in the kernel.
  bool revoke() const {
    if (mprotect(ends_.get(), sizeof *ends_, PROT_READ) != 0) return false;
    for (std::size_t index = 0; index < stretch_count_; ++index) {
      const auto& [first, last] = (*ends_)[index];
      if (has_middle(stretches_[index].local) && first != unwritten_ && last == unwritten_)
        return false;
    }
    return true;
  }

  std::atomic<State> state = State::open;
  Bell asked{};
  Bell answered{};

 private:
  struct Read {
    RankQueues* owner;  ///< Not for the thread, which may outlive it.
    pid_t pid;
    Gate::Key gate;
    // Among the stretches.
    std::size_t first;
    std::size_t end;
  };

  bool carry_out(const Read& read) {
    std::uint64_t word = ~read.gate.word;
    std::size_t bytes = sizeof word;
    iovec* ours = ours_.data();
    iovec* theirs = theirs_.data();
    *ours++ = {&word, sizeof word};
    *theirs++ = {reinterpret_cast<void*>(read.gate.address), sizeof word};
    for (std::size_t index = read.first; index < read.end; ++index) {
      const auto& [address, place] = stretches_[index];
      Ends& ends = (*ends_)[index];
      bytes += place.size();
      *theirs++ = {reinterpret_cast<void*>(address), place.size()};
      *ours++ = {&ends, has_middle(place) ? sizeof ends.first : place.size()};
      if (!has_middle(place)) continue;
      *ours++ = {&place[sizeof ends.first], place.size() - sizeof ends};
      *ours++ = {&ends.last, sizeof ends.last};
    }
    const ssize_t count = process_vm_readv(read.pid, ours_.data(), ours - ours_.data(),
                                           theirs_.data(), theirs - theirs_.data(), 0);
    is_refused_ = word != read.gate.word;
    return !is_refused_ && std::cmp_equal(count, bytes);
  }

  std::unique_ptr<AllEnds, Unmap> ends_ = map_ends();
  Ends::End unwritten_;  ///< Random, so that no block has these bytes.
  std::array<Read, kMostStretches> reads_;
  std::array<ProcessMemory::Stretch, kMostStretches> stretches_;
  std::array<iovec, 1 + 3 * kMostStretches> ours_;
  std::array<iovec, 1 + kMostStretches> theirs_;
  std::size_t read_count_ = 0;
  std::size_t stretch_count_ = 0;
  // The thread's answer.
  std::size_t done_ = 0;
  bool is_refused_ = false;
};

ReaderThread::~ReaderThread() {
  if (!thread_.joinable()) return;
  batch_->state = Batch::State::stopped;
  batch_->asked.ring();
  thread_.join();
}

bool ReaderThread::add(RankQueues& owner, ProcessMemory::Stretches stretches) {
  if (owner.pid == 0) owner.is_out_of_reach.store(true);
  return halt_.load() == 0 && !owner.is_out_of_reach.load() && owner.gate.address != 0 && start() &&
         batch_->add(owner, stretches);
}

bool ReaderThread::start() try {
  if (thread_.joinable()) return true;
  batch_ = std::make_shared<Batch>();
  thread_ = start_quiet_thread([batch = batch_] { batch->serve(); });
  return true;
} catch (const std::exception&) {
  return false;
}

/// On another core the thread would be slow to wake, and would fill the wrong cache.
void ReaderThread::follow_caller() {
  const int core = sched_getcpu();
  if (std::exchange(core_, core) == core) return;
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  pthread_setaffinity_np(thread_.native_handle(), sizeof cores, &cores);
}

std::size_t ReaderThread::run() {
  if (!thread_.joinable() || batch_->empty()) return 0;
  using State = Batch::State;
  follow_caller();
  batch_->state = State::asked;
  batch_->asked.ring();
  Bell& bell = batch_->answered;
  for (std::uint32_t rings = bell.rings(); batch_->state == State::asked; rings = bell.rings()) {
    State expected = State::asked;
    if (halt_.load() != 0 && batch_->revoke() &&
        batch_->state.compare_exchange_strong(expected, State::stopped)) {
      thread_.detach();
      return 0;
    }
    bell.wait(rings, kUrgentBeatPeriod);
  }
  return batch_->finish();
}

}  // namespace landfall
