#pragma once

#include <optional>
#include <string>

#include "base/driver.hpp"
#include "base/network_profile.hpp"
#include "dice.hpp"
#include "landfall/exchange.hpp"
#include "shm/rails.hpp"

namespace landfall::sim {

/// What the simulated network does to each datagram. Shares are from 0 to 1.
struct Weather {
  Duration delay = 20us;
  Duration jitter = 200us;
  double reorder = 0.01;
  double loss = 0;
  double duplicate = 0;  ///< The copy comes up to seconds later.
  double corrupt = 0;
  double stall = 0;  ///< The share of wake-ups that take milliseconds.
  /// The share of a lane's passes that lose their core after a look at the ranks' orders: before
  /// they copy what has come, or before the kernel reads what they send.
  double lane_stall = 0;
  /// After the alarm, a control thread may wait so long for a core: as it wakes, and as it
  /// sends.
  Duration control_stall{};
  std::uint64_t queue_bytes = 0;  ///< What a socket holds. 0: as much as its credit counts on.
  /// Bits a second, each way, of one drop-tail link between the two halves of the nodes. 0: none.
  std::uint64_t uplink_rate = 0;
  Duration uplink_queue = 50ms;
  /// Bits a second of node 0's port, behind a queue that drops nothing, once the port has carried
  /// `fast_bytes`. 0: it stays fast.
  std::uint64_t slow_rate_in = 0;
  std::uint64_t slow_rate_out = 0;
  std::uint64_t fast_bytes = 0;
  std::uint64_t room_in = 0;  ///< Bytes. If not 0, the inward queue does drop what exceeds them.
  /// Bits a second, each way, of every node's port. 0: no limit.
  std::uint64_t port_rate = 0;
  std::uint64_t port_room = 0;        ///< The bytes that such a port queues. It drops the rest.
  std::uint64_t port_marks_from = 0;  ///< If not 0, it marks with ECN what finds more bytes there.
  int path_mtu = 65535;               ///< Larger packets vanish without a word.
};

struct Fault {
  enum class Type {
    crash_rank,
    abort_rank,
    crash_engine,
    crash_node,
    pause_rank,
    pause_engine,
    pause_node,
    cut_node,
    cut_outbound,
    cut_inbound,
    cut_link,
    cut_link_one_way,
    drop_large,
  };
  static constexpr int kTypes = static_cast<int>(Type::drop_large) + 1;
  static constexpr Duration kForever = 1h;
  static constexpr int kAlarm = -1;

  Type type = Type::crash_rank;
  int rank = 0;   ///< The victim, or a rank on the victim node.
  int other = 0;  ///< The node at the other end of a link.
  Duration length = kForever;
  int mtu = 1280;  ///< Of drop_large: what still passes. With less than this, the link is dead.
  /// It strikes `moment` moments of the victim's node after any rank has entered this call, or
  /// after the first alarm. A moment is a rank's instruction, half a busy pass, or a datagram sent.
  int armed_by = 0;
  std::uint64_t moment = 0;
  /// If not zero, it strikes this long after the fault before it instead.
  Duration after{};
  bool is_punctual = false;    ///< It does not wait for a moment after that.
  bool with_the_last = false;  ///< It strikes together with the fault before it instead.
  bool only_lane = false;  ///< Of pause_engine: the first lane is stuck, and the other threads run.
  bool only_fabric = false;    ///< Of a cut: datagrams still pass.
  bool fails_writes = false;   ///< Of a cut: cards give up at once.
  bool is_starvation = false;  ///< Of a pause: P6 binds its node all the same.

  std::pair<int, int> link() const { return {rank, other}; }
  bool is_cut() const { return type >= Type::cut_node; }
  bool hits_only_rank() const { return type <= Type::abort_rank || type == Type::pause_rank; }
  /// Whether it stays unnoticed until somebody needs the path.
  bool is_partial() const { return type >= Type::cut_link; }
  bool stops_engine() const { return !is_cut() && !hits_only_rank(); }
  bool stops(int a_rank, const std::vector<int>& node_of) const;
  /// Whether it loses a datagram from one node to another.
  bool drops(int from, int to, bool is_large, const std::vector<int>& node_of) const;
  bool is_harmless() const { return length <= 2s; }
};

/// What befalls one card, or one of the paths behind it. Some way always joins every two nodes, so
/// this is no fault: the judges never hear of it, and excuse nothing for it.
struct CardTrouble {
  int node = 0;
  int rail = 0;
  int paths = 1;  ///< It hits one of so many, among which the source port chooses.
  bool hits_out = true;
  bool hits_in = true;
  double loss = 0;
  int mtu = 65535;                 ///< Larger packets vanish.
  std::uint64_t rate = 0;          ///< Bits a second. 0: as it was.
  std::uint64_t after_pieces = 0;  ///< It begins once the job has sent so many,
  Duration length = Fault::kForever;
  Duration period{};  ///< and again each time that this has passed, unless it is zero.
};

/// Everything about one schedule. The seeds decide the rest.
struct Scenario {
  std::uint64_t script_seed = 0;
  std::uint64_t timing_seed = 0;

  int nodes = 1;
  std::vector<int> node_of;  ///< By rank.
  int lanes = 1;
  int radix = 2;
  int mtu = 1500;
  std::uint64_t credit_bytes = 1 << 20;
  std::uint64_t ring_bytes = 0;  ///< If not 0, lanes carry their data on a fabric.
  /// A card tries a cut link again after twice as long each time, but at least this often.
  Duration longest_retry = 500ms;
  bool cards_connect_anew = true;  ///< As those of `tcp` do, and those of `verbs` do not.
  std::uint64_t first_number = 0;
  std::uint64_t first_step = 1;
  std::uint64_t first_microsecond = 0;
  bool beyond_4_gib = false;
  /// The judge adds a long path's delay to the 5 s only once, as P4 says, and not for each trip.
  bool adds_delay_once = false;

  /// `entangled` is `mixed` with one-sided calls on the steps' buffers, strided and in-place
  /// layouts, hundreds of steps at once, and plans that some members destroy. In `busy`, some ranks
  /// keep up one kind of one-sided call until the others have done their work.
  enum class Work {
    mixed,
    entangled,
    crowd,
    sums_of_a_pair,
    one_of_each_phase,
    world_steps,
    long_haul,
    soak,
    bulk,
    beside_bulk,
    before_bulk,
    beside_stuck_bulk,
    late_barrier,
    dropped_plan,
    pencils,
    halos,
    busy
  };
  Work work = Work::mixed;
  Pattern bulk_pattern = Pattern::alltoall;  ///< Of the full-size steps of `bulk`, whose root is 0.
  int rounds = 6;
  int open_sums = 0;                    ///< How many steps `sums_of_a_pair` keeps open.
  std::uint64_t call_bytes = 1 << 16;   ///< About the most that all ranks move in one call.
  std::uint64_t most_blocks = 1 << 14;  ///< In one call.
  Duration longest_think = 5ms;
  Duration join_limit = 3s;
  bool is_mutual = false;          ///< The blocks of `beside_bulk` go both ways.
  bool waits_again = false;        ///< After a `late_barrier` node 0 waits in one without node 1.
  int plan_starter = -1;           ///< A rank that starts the `dropped_plan` instead.
  bool starts_plan_first = false;  ///< It does so seconds before the others drop it.
  bool leaves_early = false;       ///< One rank leaves while the others make a call of the world.

  /// Most blocking calls are the two exchanges of a large allreduce.
  bool sums_in_slices = false;

  /// The last rank only joins and leaves, so that the Teller runs the ballots of all the others.
  bool has_bystander = false;

  /// Most buffers are in ordinary memory, and most of those are lent.
  bool lends_pages = false;

  /// Most rounds run plans, whose members mark parts of their blocks ready before they start.
  bool marks_ready = false;

  int rails = 1;
  bool has_many_paths = false;
  bool is_bonded = false;  ///< Two links lead into each card, and a hash of the flow picks one.
  bool is_ipv6 = false;
  std::array<std::uint64_t, kMaxRails> card_rates = {};  ///< Bits a second, each way. 0: no limit.
  std::vector<CardTrouble> card_troubles;

  Weather weather;
  NetworkProfile profile;  ///< The transport's own impairments, on top of the weather.
  std::vector<Fault> faults;
  /// If the faults overlap or come in turn, even where P7 would let them go either way.
  bool must_succeed = false;
  /// A step may take any time on its network, so a new piece of data counts as progress.
  bool may_crawl = false;
  /// Where errors are known to be late, this tests a bound on that.
  Duration errors_by{};
  /// Its verdict may outlast a fault by seconds, so the judge asks only for what P6 says.
  bool has_slow_verdict = false;
  bool has_known_bugs = true;  ///< If its suite has any.

  std::optional<Driver> forced_driver;
  std::optional<int> forced_crowding;
  std::optional<std::uint64_t> forced_staging;  ///< The bytes in which a rank stages its puts.

  /// Unless one is forced, both have the same share of the schedules.
  Driver driver() const {
    return forced_driver.value_or(hash_of(script_seed) % 2 == 0 ? Driver::lanes : Driver::ranks);
  }
  /// A node must hear another, be seen to run, and be heard, and its echo must come back.
  Duration time_to_be_heard() const;
  /// The delay of a path so long that it counts like a queue, or zero.
  Duration distance() const { return weather.delay >= 150ms ? weather.delay : Duration{}; }
  /// Of IP and UDP.
  std::size_t header_bytes() const { return is_ipv6 ? 48 : 28; }
  int rank_on(int node) const;
  int ranks() const { return static_cast<int>(node_of.size()); }
};

/// A job of this size, with everything else drawn, in calm weather and without faults.
Scenario draw_job(Dice& dice, int ranks, int nodes);
void draw_weather(Dice& dice, Scenario& scenario);
/// A fault of `type` that ends the job, or may.
Fault draw_fault(Dice& dice, const Scenario& scenario, Fault::Type type);
Fault::Type draw_fault_type(Dice& dice, Fault::Type least = Fault::Type::crash_rank);

std::string describe(const Fault& fault);
std::string describe(const Scenario& scenario);

}  // namespace landfall::sim
