#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/fd.hpp"
#include "base/scope_exit.hpp"
#include "harness.hpp"
#include "limits.hpp"

namespace landfall::test {
namespace {

void join() { const Job job(bootstrap()); }

int bound_ports() {
  int count = 0;
  for (int descriptor = 0; descriptor < 200; ++descriptor) {
    sockaddr_in address{};
    socklen_t size = sizeof address;
    getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
    if (address.sin_family == AF_INET && address.sin_port != 0) ++count;
  }
  return count;
}

TEST(Startup, AnEndedJobHoldsNoPortThroughItsBuffers) {
  const int before = bound_ports();
  std::vector<Allocation> kept;
  for (const bool fails : {false, true}) {
    {
      Job job(bootstrap());
      kept.push_back(job.allocate_private_bytes(1));
      EXPECT_EQ(bound_ports(), before + 1);
      fails ? job.abort("enough") : job.leave();
    }
    EXPECT_EQ(bound_ports(), before);
  }
}

TEST(Startup, AForkedChildHoldsNoPort) {
  const int before = bound_ports();
  const TestJob job;
  const pid_t child = fork();
  if (child == 0) _exit(bound_ports() - before);
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST(Startup, AGrandchildKeepsTheDescriptorsOfItsParent) {
  const TestJob job;
  const auto status_of_child = [](const std::function<int()>& work) {
    const pid_t child = fork();
    if (child == 0) _exit(work());
    int status = -1;
    waitpid(child, &status, 0);
    return WEXITSTATUS(status);
  };
  const auto count_sockets = [] {
    int count = 0;
    sockaddr address{};
    for (int descriptor = 3; descriptor < 200; ++descriptor) {
      socklen_t size = sizeof address;
      count += getsockname(descriptor, &address, &size) == 0 ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(status_of_child([&] { return closefrom(3), status_of_child(count_sockets); }), 0);
}

TEST(Startup, AFailedJobLeavesItsFixedPortsToTheNext) {
  // Below the ports that Linux gives out, and those that the launchers' tests claim.
  const Setting base("LANDFALL_PORT",
                     bootstrap()->allgather(std::to_string(7000 + getpid() % 59 * 50))[0]);
  for (int turn = 0; turn < 3; ++turn) {
    Job job(bootstrap());
    if (job.rank() == 0) job.abort("enough");
    EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { job.world().barrier(); }));
  }
}

TEST(Startup, APortInUseIsNamedOnEveryRank) {
  const Fd holder(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  socklen_t size = sizeof address;
  checked(bind(holder.get(), reinterpret_cast<sockaddr*>(&address), size), "bind");
  checked(getsockname(holder.get(), reinterpret_cast<sockaddr*>(&address), &size), "read the port");
  const std::string port = bootstrap()->allgather(std::to_string(ntohs(address.sin_port)))[0];
  const Setting base("LANDFALL_PORT", port);
  EXPECT_TRUE(fails(Code::startup, "port " + port + ": Address already in use", join));
}

TEST(Startup, AHeapBeyondTheMachineIsAnError) {
  const Setting heap("LANDFALL_HEAP", "60TiB");
  EXPECT_TRUE(fails(Code::startup, "lower --heap", join));
}

TEST(Startup, ABadSettingIsNamed) {
  const Setting timeline("LANDFALL_TIMELINE", "/nonexistent/timeline.json");
  EXPECT_TRUE(fails(Code::startup, "timeline /nonexistent", join));
  const Setting mtu("LANDFALL_MTU", "tiny");
  EXPECT_TRUE(fails(Code::startup, "LANDFALL_MTU", join));
}

TEST(Startup, ClosedStandardStreamsStayClosed) {
  std::array<Fd, 3> saved;
  for (int fd = 0; fd < 3; ++fd) saved[fd] = Fd(fcntl(fd, F_DUPFD_CLOEXEC, 3));
  int taken = 0;
  {
    for (int fd = 0; fd < 3; ++fd) close(fd);
    const ScopeExit reopens([&] {
      for (int fd = 0; fd < 3; ++fd) dup2(saved[fd].get(), fd);
    });
    Job job(bootstrap());
    for (int fd = 0; fd < 3; ++fd) taken += fcntl(fd, F_GETFD) >= 0 ? 1 : 0;
    job.world().barrier();
    if (job.rank() == 0) job.abort("so that the others' destructors have an error to print");
  }
  EXPECT_EQ(taken, 0) << "a stray printf would write to one of the library's descriptors";
}

TEST(Startup, TheJobsDescriptorsCloseOnExec) {
  const auto count_inheritable = [] {
    int count = 0;
    for (int fd = 0; fd < 1024; ++fd) count += fcntl(fd, F_GETFD) == 0 ? 1 : 0;
    return count;
  };
  const int before = count_inheritable();
  const TestJob job;
  EXPECT_LE(count_inheritable(), before);
}

TEST(Startup, SignalsInterruptNothing) {
  struct sigaction action {};
  action.sa_handler = [](int) {};  // Without SA_RESTART.
  sigaction(SIGPROF, &action, nullptr);
  const Setting heap("LANDFALL_HEAP", "32MiB");
  const std::jthread pest([victim = pthread_self()](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      pthread_kill(victim, SIGPROF);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  });
  TestJob job;
  for (int step = 0; step < 50; ++step) expect_working(job.world(), step);
}

TEST(Limits, OnFileSizesAndAddressSpaceBoundOnlyWhatARankUses) {
  for (const auto& [resource, name] :
       {std::pair{RLIMIT_FSIZE, "ulimit -f"}, {RLIMIT_AS, "ulimit -v"}}) {
    const auto limit = lower_limit(resource, 600 << 20);
    TestJob job;
    EXPECT_NO_THROW(job.allocate_private<char>(200 << 20));
    EXPECT_TRUE(fails(Code::out_of_memory, name, [&] { job.allocate_private<char>(600 << 20); }));
    expect_working(job.world());
  }
}

TEST(Limits, OnFileSizesBelowTheHeapAreAnErrorAndNoSignal) {
  const Setting heap("LANDFALL_HEAP", "32MiB");
  const auto limit = lower_limit(RLIMIT_FSIZE, 20 << 20);
  EXPECT_TRUE(fails(Code::startup, "ulimit -f", join));
}

/// Linux lets a user have no more descriptors in flight than the sender may have open.
TEST(ManyRanks, StartWithFewDescriptorsAndNoPrivilege) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, 2> none{};
  checked(syscall(SYS_capset, &header, none.data()), "drop capabilities");
  const auto limit = lower_limit(RLIMIT_NOFILE, 24);
  const Setting lanes("LANDFALL_LANES", "1");
  TestJob job;
  expect_working(job.world());
}

}  // namespace
}  // namespace landfall::test
