// PE 1 has output in an ofstream and a Fortran unit when PE 0 ends the job. Its argument says what
// PE 1 and its second thread do then.
#include <shmem.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <string>
#include <thread>

extern "C" void write_unit();
extern "C" void print_result_of(int (*function)());

namespace {

/// As in a pool, the destructor ends its thread.
struct Worker {
  std::future<void> thread;
  std::promise<void> stop;
};

void await_sleep_of(pid_t thread) {
  for (std::string call; call != std::to_string(SYS_futex); std::this_thread::yield())
    std::ifstream("/proc/self/task/" + std::to_string(thread) + "/syscall") >> call;
}

void start_idle_thread() {
  static Worker worker;
  static std::atomic<pid_t> id = 0;
  worker.thread = std::async(std::launch::async, [stopped = worker.stop.get_future()] {
    id = gettid();
    stopped.wait();
  });
  while (id == 0) std::this_thread::yield();
  await_sleep_of(id);
}

[[noreturn]] void compute() {
  for (;;) usleep(100);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string how = arguments[1];
  static int has_written = 0;
  shmem_init();
  if (shmem_my_pe() == 0) {
    shmem_int_wait_until(&has_written, SHMEM_CMP_EQ, 1);
    shmem_global_exit(0);
  }
  static std::ofstream stream("stream");
  stream << "from C++\n";
  write_unit();
  if (how == "idle") start_idle_thread();
  if (how == "busy") std::thread(compute).detach();
  if (how == "printing") {
    print_result_of([]() -> int {
      shmem_int_atomic_set(&has_written, 1, 0);
      compute();
    });
  }
  shmem_int_atomic_set(&has_written, 1, 0);
  if (how == "computing") compute();
  shmem_int_wait_until(&has_written, SHMEM_CMP_EQ, 1);
}
