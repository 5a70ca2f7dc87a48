// Built with -D_GLIBCXX_DEBUG, unlike the library.

#include <landfall/landfall.hpp>

namespace {

class Forwarding final : public landfall::Bootstrap {
 public:
  int rank() const override { return launcher_->rank(); }
  int size() const override { return launcher_->size(); }
  landfall::PlainVector<std::string> allgather(std::string_view mine) override {
    std::vector<std::string> all = launcher_->allgather(mine);
    return all;
  }

 private:
  std::unique_ptr<Bootstrap> launcher_ = landfall::detect_bootstrap();
};

}  // namespace

int main() {
  landfall::Job job(std::make_unique<Forwarding>());
  job.checkpoint(1, std::vector<double>(100), 'x');
  const std::vector<std::size_t> sizes = job.saved_sizes();
  return sizes == std::vector<std::size_t>{800, 1} ? 0 : 1;
}
