#include <random>

#include "another_user.hpp"
#include "harness.hpp"
#include "runtime/engine_start.hpp"
#include "shm/handover.hpp"

namespace landfall::test {
namespace {

/// When this rank announces the engine that it will start, greets that engine as another user,
/// before any rank can. The greeting is that of the node's first rank in all else.
class GreetsFirst final : public Bootstrap {
 public:
  explicit GreetsFirst(Fd& connection) : connection_(connection) {}

  int rank() const override { return launcher_->rank(); }
  int size() const override { return launcher_->size(); }
  std::vector<std::string> allgather(std::string_view mine) override {
    constexpr std::size_t kMarkAndPort = 1 + sizeof(std::uint16_t);
    if (mine.size() == kMarkAndPort + sizeof(Announcement) && mine.starts_with('=')) {
      Bytes bytes = std::as_bytes(std::span(mine.substr(kMarkAndPort)));
      greet(take<Announcement>(bytes).value().listener);
    }
    return launcher_->allgather(mine);
  }

 private:
  void greet(std::uint64_t listener) {
    const Fd memory = make_memory_file("another-user", 16 << 20);
    const Fd self = own_pidfd();
    const LocalName name(listener);
    connection_ = Fd(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
    ASSERT_TRUE(as_another_user(
        [&] { EXPECT_EQ(connect(connection_.get(), name.generic(), name.size), 0); }));
    EXPECT_EQ(send_parcel(connection_, "0", {memory.get(), self.get()}), 0);
  }

  Fd& connection_;
  std::unique_ptr<Bootstrap> launcher_ = bootstrap();
};

TEST(AnotherUser, GetsNothingFromTheEngineAndTheJobStarts) {
  if (!as_another_user([] {})) GTEST_SKIP() << "only root can take another user's id";
  Fd connection;
  Job job(std::make_unique<GreetsFirst>(connection));
  expect_working(job.world());
  EXPECT_EQ(job.world().allreduce(connection ? 1 : 0, Reduction::sum), job.nodes());
  if (!connection) return;
  EXPECT_TRUE(wait_readable(connection, clock_now())) << "the engine should have hung up";
  const Parcel answer = receive_parcel(connection, clock_now());
  EXPECT_TRUE(answer.text.empty() && answer.fds.empty());
}

TEST(AnotherUser, GetsNoConnectionByTakingAFreeName) {
  const LocalName name(std::uint64_t{std::random_device()()} << 32 | getpid());
  Fd listener;
  if (!as_another_user([&] { listener = listen_locally(name); }))
    GTEST_SKIP() << "only root can take another user's id";
  const Fd connection = connect_locally(name);
  EXPECT_EQ(errno, EACCES);
  EXPECT_FALSE(connection);
}

}  // namespace
}  // namespace landfall::test
