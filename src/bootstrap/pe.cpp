#include "landfall/pe.hpp"

#include "bootstrap/answer_board.hpp"
#include "bootstrap/launcher_link.hpp"

namespace landfall::detail {
namespace {

void with_board(auto use) noexcept try {
  if (const auto link = find_link()) {
    AnswerBoard board(link->board);
    use(board);
  }
} catch (const std::exception&) {
  // The PE may be ending for lack of memory.
}

}  // namespace

std::atomic<const GlobalExit*>& pe_global_exit() noexcept {
  static std::atomic<const GlobalExit*> calls = nullptr;
  return calls;
}

bool pe_is_after_global_exit() {
  const GlobalExit* global_exit = pe_global_exit();
  return global_exit != nullptr && global_exit->has_begun();
}

void pe_set_has_skipped(bool has_skipped) noexcept {
  with_board([&](AnswerBoard& board) { board.set_lacks_a_pe(has_skipped); });
}

bool pe_has_any_skipped() noexcept {
  bool has_any = false;
  with_board([&](const AnswerBoard& board) { has_any = board.lacks_a_pe(); });
  return has_any;
}

void pe_note_mpi_finalize() noexcept {
  with_board([](AnswerBoard& board) { board.set_pes_finalize_mpi(); });
}

}  // namespace landfall::detail
