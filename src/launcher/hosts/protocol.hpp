#pragma once

#include <optional>
#include <string>

#include "base/time.hpp"
#include "bootstrap/fields.hpp"

// The head is the command that the user starts with a list of hosts. On each host it runs a deputy,
// through a carrier such as ssh, and the deputy starts that host's launcher. The two talk over the
// carrier's standard input and output. The launchers meet by themselves, as if started by hand.

namespace landfall {

struct Settings;

/// The hidden command of `landfall` that runs a deputy.
inline constexpr const char* kDeputyCommand = "deputy";
/// A deputy prints this and its version, on one line, before any frame.
inline constexpr std::string_view kGreeting = "landfall-deputy ";
inline constexpr Duration kHostBeat = std::chrono::milliseconds(500);

struct Frame {
  enum class Kind : char {
    beat = 'b',  ///< Both ways.
    // From the head.
    order = 'O',    ///< A HostOrder. The deputy answers `ready`, `port_taken` or `refusal`.
    port = 'P',     ///< Another rendezvous port to try, with the same answers.
    start = 'S',    ///< The rendezvous.
    signal = 'K',   ///< Its number.
    input = 'I',    ///< The answer to `wants_input`. Nothing is the end.
    away = 'Z',     ///< The user suspends the head, so its silence means nothing.
    written = 'W',  ///< The answer to `output`, `errors`, `sync` and `exit`.
    // From a deputy.
    ready = 'r',  ///< From node 0, the name or address by which the others reach it.
    port_taken = 't',
    refusal = 'f',  ///< Why no launcher can start there.
    parting = 'p',  ///< Why it has given up on the head.
    wants_input = 'i',
    output = '1',
    errors = '2',
    sync = 'y',  ///< The output so far is a run's result, and must be on disk.
    note = 'n',  ///< A line of the launcher's own.
    exit = 'x',  ///< The launcher's wait status. It is the last frame.
  };

  Kind kind = Kind::beat;
  std::string text{};

  int number() const;
};

std::string encode(const Frame& frame);
/// Removes the first frame from `bytes`, if it is whole. Throws Error if they are no frames.
std::optional<Frame> take_frame(std::string& bytes);

/// All that a deputy needs to start its launcher.
struct HostOrder {
  std::string first_host;  ///< Its name in the list, unless the others cannot use that.
  int node = 0;
  int nodes = 0;
  std::string ranks_per_node;
  int port = 0;  ///< Of the rendezvous, for the deputy to try. 0 if the user has chosen one.
  std::string run_id;
  std::string token;
  std::string folder;
  Fields words;        ///< The head's own command line, so that every option is passed on.
  Fields environment;  ///< NAME=VALUE
  std::string input_path;
  std::string input_identity;   ///< As identify_file() gives it.
  bool wants_terminal = false;  ///< For the standard output, so that ranks write it by lines.
};

std::string encode(const HostOrder& order);
HostOrder decode_order(std::string_view bytes);

/// Equal on all machines that see one regular file, and empty for any other kind.
std::string identify_file(int fd);

/// How long the head and a deputy may not hear each other before they give up.
Duration parting_limit(const Settings& settings);

/// Time that counts only while its owner keeps looking, so that its own pause silences nobody.
class AwakeClock {
 public:
  Duration advance();

 private:
  std::optional<Time> last_;
  Duration awake_{};
};

}  // namespace landfall
