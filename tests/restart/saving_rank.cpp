// A rank that makes the checkpoint calls that its arguments name, so that tests can steer them.
//
//   saving_rank STEP...
//
// Each step is ACTION[=VALUE][@RANK][#RESTARTS]: only that rank, or only that attempt, takes it.
// With OWN_BOOTSTRAP=N in the environment, it joins through a Bootstrap of its own, in which the
// launcher's rank R is rank R * N. With OWN_BOOTSTRAP=files, its ranks meet in the folder.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>
#include <utility>

#include "landfall/landfall.hpp"

namespace {

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

/// Tells the launcher nothing of its own accord.
class OwnBootstrap final : public landfall::Bootstrap {
 public:
  explicit OwnBootstrap(int stride) : stride_(stride) {}

  int rank() const override { return actual_->rank() * stride_ % size(); }
  int size() const override { return actual_->size(); }
  landfall::PlainVector<std::string> allgather(std::string_view mine) override {
    const auto theirs = actual_->allgather(mine);
    std::vector<std::string> all(size());
    for (int rank = 0; rank < size(); ++rank) all[rank * stride_ % size()] = theirs[rank];
    return all;
  }

 private:
  std::unique_ptr<Bootstrap> actual_ = landfall::detect_bootstrap();
  int stride_;
};

/// Does not even gather through the launcher.
class FileBootstrap final : public landfall::Bootstrap {
 public:
  int rank() const override { return std::stoi(variable("LANDFALL_RANK")); }
  int size() const override { return std::stoi(variable("LANDFALL_SIZE")); }
  landfall::PlainVector<std::string> allgather(std::string_view mine) override {
    const std::string stem = fmt::format("gather{}.{}.", variable("LANDFALL_RESTARTS"), ++round_);
    const std::string own = stem + std::to_string(rank());
    std::ofstream(own + ".new") << mine;
    std::filesystem::rename(own + ".new", own);
    std::vector<std::string> all;
    for (int each = 0; each < size(); ++each) {
      while (!std::filesystem::exists(stem + std::to_string(each))) ::usleep(1000);
      std::ifstream file(stem + std::to_string(each));
      all.emplace_back(std::istreambuf_iterator<char>(file), std::istreambuf_iterator<char>());
    }
    return all;
  }

 private:
  int round_ = 0;
};

std::unique_ptr<landfall::Bootstrap> choose_bootstrap() {
  const std::string kind = variable("OWN_BOOTSTRAP");
  if (kind.empty()) return landfall::detect_bootstrap();
  if (kind == "files") return std::make_unique<FileBootstrap>();
  return std::make_unique<OwnBootstrap>(std::stoi(kind));
}

/// Rank 1 answers as version 0.4.0 did: with eleven numbers, of which the fourth is a small count.
class OldPeer final : public landfall::Bootstrap {
 public:
  int rank() const override { return 0; }
  int size() const override { return 2; }
  landfall::PlainVector<std::string> allgather(std::string_view mine) override {
    if (std::exchange(has_answered_, true)) throw std::runtime_error("the old rank was accepted");
    return {std::string(mine), std::string(88, '\0')};
  }

 private:
  bool has_answered_ = false;
};

/// Three arrays whose sizes differ by rank, and are 0 on some.
class State {
 public:
  explicit State(landfall::Job& job)
      : job_(job), field_(1000 + 7919 * job.rank()), shared_(job.allocate<int>(job.rank() % 3)) {}

  void resize(std::size_t count) { field_.resize(count); }

  void resize_as_saved() {
    const std::vector<std::size_t> sizes = job_.saved_sizes();
    if (!sizes.empty()) resize(sizes[0] / sizeof field_[0]);
    say(fmt::format("{} sizes", sizes.size()));
  }

  void save(std::uint64_t step) {
    for (std::size_t index = 0; index < field_.size(); ++index) field_[index] = value(step, index);
    std::ranges::fill(shared_, static_cast<int>(step));
    scalar_ = static_cast<double>(step);
    job_.checkpoint(step, field_, shared_, scalar_);
    say(fmt::format("saved {}", step));
  }

  void restore() {
    std::ranges::fill(field_, 0);
    std::ranges::fill(shared_, -1);
    scalar_ = -1;
    const auto step = job_.restore(field_, shared_, scalar_);
    if (!step) return say("restored nothing");
    bool is_right = scalar_ == static_cast<double>(*step) &&
                    std::ranges::count(shared_, *step) == std::ssize(shared_);
    for (std::size_t index = 0; index < field_.size(); ++index) {
      is_right &= field_[index] == value(*step, index);
    }
    say(fmt::format("restored {} {}", *step, is_right ? "whole" : "WRONG"));
  }

  /// Changes a bit in the copy of `rank`'s piece that this rank holds, as a wild write would.
  void damage(std::uint64_t step, int rank) const {
    const std::uint64_t wanted = value(step, 0, rank);
    for (std::uint64_t* at = &start_of_private_[0];; ++at) {
      if (*at != wanted) continue;
      *at ^= 1;
      return;
    }
  }

  /// Leaves `spare_bytes`.
  void fill_private_memory(std::size_t spare_bytes) {
    const auto spare = job_.allocate_private<char>(spare_bytes);
    for (std::size_t bytes = 1 << 20; bytes > 0;) {
      try {
        filling_.push_back(job_.allocate_private<char>(bytes));
      } catch (const landfall::Error&) {
        bytes /= 2;
      }
    }
  }
  void empty_private_memory() { filling_.clear(); }

  void say(const std::string& text) const {
    std::fputs(fmt::format("rank {}: {}\n", job_.rank(), text).c_str(), stdout);
    std::fflush(stdout);
  }

 private:
  static std::uint64_t value(std::uint64_t step, std::size_t index, int rank) {
    return (step + 1) << 48 | static_cast<std::uint64_t>(rank + 1) << 32 | index;
  }
  std::uint64_t value(std::uint64_t step, std::size_t index) const {
    return value(step, index, job_.rank());
  }

  landfall::Job& job_;
  std::vector<std::uint64_t> field_;
  landfall::Buffer<int> shared_;
  landfall::Buffer<std::uint64_t> start_of_private_ = job_.allocate_private<std::uint64_t>(1);
  double scalar_ = 0;
  std::vector<landfall::Buffer<char>> filling_;
};

void save_a_terabyte(landfall::Job& job) {
  constexpr std::size_t kPart = std::size_t{1} << 30;
  const void* zeroes = ::mmap(nullptr, kPart, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const std::span part(static_cast<const std::byte*>(zeroes), job.rank() == 1 ? kPart : 0);
  job.checkpoint_bytes(99, std::vector(1024, part));
}

/// Leaves a line in the buffer of std::cout and in that of a file, while a thread waits for input.
void buffer_output(const std::string& path) {
  std::array<int, 2> ends{};
  if (::pipe(ends.data()) != 0) throw std::runtime_error("no pipe");
  FILE* input = ::fdopen(ends[0], "r");
  std::thread([input] { std::fgetc(input); }).detach();
  for (; ::ftrylockfile(input) == 0; ::usleep(1000)) ::funlockfile(input);
  std::ios::sync_with_stdio(false);
  std::cout << "buffered\n";
  std::fputs("buffered\n", std::fopen(path.c_str(), "w"));
}

/// Leaves a line in the buffer of a stream that `write` empties.
void buffer_for(cookie_write_function_t* write) {
  std::fputs("buffered\n", ::fopencookie(nullptr, "w", {nullptr, write, nullptr, nullptr}));
}

void buffer_beyond_a_full_disk() {
  buffer_for([](void*, const char*, std::size_t) -> ssize_t {
    errno = ENOSPC;
    return 0;
  });
}

/// The file refuses a write, and then has room again.
void fail_a_write(FILE* file) {
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit none{0, limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &none);
  std::fputs("lost\n", file);
  std::fflush(file);
  ::setrlimit(RLIMIT_FSIZE, &limit);
}

void handle_failed_write(const std::string& how) {
  if (how == "stderr") {
    fail_a_write(std::freopen("errors", "w", stderr));
  } else if (how == "pipe") {
    std::array<int, 2> ends{};
    if (::pipe(ends.data()) != 0) throw std::runtime_error("no pipe");
    ::close(ends[0]);
    std::signal(SIGPIPE, SIG_IGN);
    fail_a_write(::fdopen(ends[1], "w"));
  } else {
    FILE* file = std::fopen("history", "w");
    fail_a_write(file);
    std::clearerr(file);
  }
}

/// The whole node goes, so that it cannot tell the others how far it had come.
void buffer_for_a_fatal_flush() {
  buffer_for([](void*, const char*, std::size_t) -> ssize_t {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    ::kill(::getppid(), SIGKILL);
    return std::raise(SIGKILL);
  });
}

/// Leaves a line in the buffer of a full pipe. Its reader first signals this thread for a while.
void buffer_for_a_slow_reader() {
  std::array<int, 2> ends{};
  if (::pipe(ends.data()) != 0) throw std::runtime_error("no pipe");
  std::string filling(::fcntl(ends[1], F_GETPIPE_SZ), ' ');
  if (::write(ends[1], filling.data(), filling.size()) < 0) throw std::runtime_error("no room");
  std::fputs("buffered\n", ::fdopen(ends[1], "w"));
  struct sigaction action {};
  action.sa_handler = [](int) {};
  ::sigaction(SIGUSR1, &action, nullptr);
  std::thread([ends, writer = ::pthread_self(), copy = std::ofstream("piped")]() mutable {
    for (int signals = 0; signals < 50; ++signals, ::usleep(10'000))
      ::pthread_kill(writer, SIGUSR1);
    for (char letter = 0; ::read(ends[0], &letter, 1) == 1;) {
      if (letter != ' ') copy.put(letter).flush();
    }
  }).detach();
}

/// Removes `mark` and what follows it, and returns the latter.
std::string take_suffix(std::string& text, char mark) {
  const std::size_t at = text.find(mark);
  if (at == std::string::npos) return "";
  std::string suffix = text.substr(at + 1);
  text.resize(at);
  return suffix;
}

/// A second Job within the first. It checkpoints `step`, unless that is empty.
void run_helper(const std::string& name, const std::string& step) {
  landfall::Job helper;
  if (!name.empty()) helper.set_name(name);
  if (!step.empty()) State(helper).save(std::stoi(step));
}

/// A second Job begins to use the disk, and only then does the first leave.
void outlast(landfall::Job& first) {
  landfall::Job second;
  second.set_name("second");
  State state(second);
  state.restore();
  first.leave();
  state.say("outlasts");
  while (!std::filesystem::exists("go")) ::usleep(10'000);
  state.save(2);
  for (;;) ::pause();
}

void take_output_step(const std::string& action, const std::string& value) {
  if (action == "buffer") {
    buffer_output(value);
  } else if (action == "die_in_flush") {
    buffer_for_a_fatal_flush();
  } else if (action == "overfill") {
    buffer_beyond_a_full_disk();
  } else if (action == "fail_write") {
    fail_a_write(std::fopen(value.c_str(), "w"));
  } else if (action == "fail_write_and_read") {
    FILE* stream = std::fopen(value.c_str(), "w+");
    fail_a_write(stream);
    std::fseek(stream, 0, SEEK_SET);
    std::fgetc(stream);
  } else if (action == "handle_failed_write") {
    handle_failed_write(value);
  } else if (action == "mute") {
    std::cout.setstate(std::ios::badbit);
    std::clog.rdbuf(nullptr);
  } else if (action == "clog_pipe") {
    buffer_for_a_slow_reader();
  } else {
    throw std::runtime_error("unknown action " + action);
  }
}

void take_disk_step(landfall::Job& job, const State& state, const std::string& action,
                    const std::string& value) {
  sigset_t sigterm{};
  ::sigaddset(&sigterm, SIGTERM);
  if (action == "on_disk") {
    const auto step = job.step_on_disk();
    state.say("on disk: " + (step ? std::to_string(*step) : "nothing"));
  } else if (action == "await_on_disk") {
    while (job.step_on_disk() != std::stoull(value)) ::usleep(2'000);
  } else if (action == "wait_for_disk") {
    state.say(job.wait_for_disk() ? "the disk has it" : "the disk lacks it");
  } else if (action == "register") {
    job.register_output(value);
  } else if (action == "append") {
    std::ofstream(value, std::ios::app) << "step 1\n";
  } else if (action == "unfinished") {
    job.mark_unfinished();
  } else if (action == "tell_of_waiting") {
    job.while_waiting([&state] {
      static int turns = 0;
      if (++turns == 100) state.say("has waited");
    });
  } else if (action == "exit_in_order") {
    std::exit(value.empty() ? 0 : std::stoi(value));
  } else if (action == "outlast") {
    outlast(job);
  } else if (action == "block_sigterm") {
    ::sigprocmask(SIG_BLOCK, &sigterm, nullptr);
  } else if (action == "await_sigterm") {
    ::sigwaitinfo(&sigterm, nullptr);
  } else {
    job.waive_output(".");
    take_output_step(action, value);
  }
}

bool any_rank_sees(const landfall::Job& job, const std::string& file) {
  return job.world().allreduce(std::filesystem::exists(file) ? 1 : 0, landfall::Reduction::max) !=
         0;
}

void take_step(landfall::Job& job, State& state, const std::string& action,
               const std::string& value) {
  if (action == "save") {
    state.save(std::stoi(value));
  } else if (action == "save_until") {
    for (int step = 1; !any_rank_sees(job, value); ::usleep(50'000)) state.save(step++);
  } else if (action == "save_on_thread") {
    std::thread([&] {
      for (int step = 1;; ++step) state.save(step);
    }).join();
  } else if (action == "save_if_file") {
    if (std::filesystem::exists(value)) state.save(1);
  } else if (action == "save_rank") {
    state.save(job.rank());
  } else if (action == "save_huge") {
    save_a_terabyte(job);
  } else if (action == "restore") {
    state.restore();
  } else if (action == "resize") {
    state.resize(std::stoi(value));
  } else if (action == "resize_as_saved") {
    state.resize_as_saved();
  } else if (action == "save_bytes") {
    const std::byte one{};
    job.checkpoint_bytes(99, std::vector(2, std::span(&one, std::stoll(value))));
  } else if (action == "damage") {
    state.damage(std::stoi(value), std::stoi(value.substr(value.find(',') + 1)));
  } else if (action == "limit_files") {
    const rlimit limit{std::stoul(value), std::stoul(value)};
    ::setrlimit(RLIMIT_FSIZE, &limit);
  } else if (action == "use_up_descriptors") {
    const rlimit limit{64, 64};
    ::setrlimit(RLIMIT_NOFILE, &limit);
    while (::dup(STDOUT_FILENO) >= 0) continue;
  } else if (action == "allocate") {
    job.allocate_bytes(std::stoul(value));
  } else if (action == "fill") {
    state.fill_private_memory(std::stoi(value));
  } else if (action == "empty") {
    state.empty_private_memory();
  } else if (action == "name") {
    job.set_name(value);
  } else if (action == "helper" || action == "named_helper") {
    run_helper(action == "named_helper" ? action + value : "", value);
  } else if (action == "doomed_helper") {
    landfall::Job helper;
    helper.world().barrier();
    std::raise(SIGKILL);
  } else if (action == "meet_old_rank") {
    const landfall::Job mixed(std::make_unique<OldPeer>());
  } else if (action == "leave") {
    job.leave();
  } else if (action == "maximum") {
    const std::uint64_t mine = std::stoul(value);
    state.say(fmt::format("maximum {}", job.world().allreduce(mine, landfall::Reduction::max)));
  } else if (action == "barrier") {
    job.world().barrier();
  } else if (action == "exchange") {  // Among all pairs, until that fails.
    std::vector<int> send(std::size_t{1024} * job.size());
    for (std::vector<int> receive = send;; ::usleep(10'000)) job.world().alltoall(send, receive);
  } else if (action == "exit") {
    std::_Exit(std::stoi(value));
  } else if (action == "raise") {
    std::raise(std::stoi(value));
  } else if (action == "raise_if_file") {
    if (std::filesystem::exists(value)) std::raise(SIGKILL);
  } else if (action == "sleep") {
    std::this_thread::sleep_for(std::chrono::seconds(std::stoi(value)));
  } else if (action == "abort") {
    job.abort(value);
  } else if (action == "say") {
    state.say(value);
  } else if (action == "await_error") {
    for (;; ::usleep(10'000)) job.check();
  } else if (action == "await_file") {
    while (!std::filesystem::exists(value)) ::usleep(10'000);
  } else {
    take_disk_step(job, state, action, value);
  }
}

}  // namespace

int main(int argc, char** argv) try {
  landfall::Job job(choose_bootstrap());
  State state(job);
  bool exits_on_error = false;
  for (int index = 1; index < argc; ++index) {
    std::string step = argv[index];
    const std::string attempt = take_suffix(step, '#');
    const std::string rank = take_suffix(step, '@');
    const std::string value = take_suffix(step, '=');
    if (!rank.empty() && rank != std::to_string(job.rank())) continue;
    if (!attempt.empty() && attempt != variable("LANDFALL_RESTARTS")) continue;
    if (step == "exit_on_error") {
      exits_on_error = true;
      continue;
    }
    try {
      take_step(job, state, step, value);
    } catch (const landfall::Error& error) {
      state.say(fmt::format("{}: {}", to_string(error.code()), error.what()));
      if (error.ends_job()) return 1;
      if (exits_on_error) {
        job.world().barrier();  // All ranks print their error first.
        std::_Exit(1);
      }
    }
  }
  return 0;
} catch (const std::exception& error) {
  std::fputs(fmt::format("saving_rank: {}\n", error.what()).c_str(), stderr);
  return 1;
}
