#pragma once

#include <deque>

#include "launcher/restart/attempt_agreement.hpp"
#include "launcher/restart/checkpoint_service.hpp"
#include "launcher/restart/mesh.hpp"

namespace landfall {

/// Carries the pieces of a launcher that leaves to its heir, over the mesh. Before the next ranks
/// start, it carries them back to whoever has that launcher's place, since the heir's own ranks
/// need the memory. It serves both ends.
class Handover {
 public:
  /// An heir keeps the pieces of a member that answers nothing for `patience`.
  Handover(Mesh& mesh, AttemptAgreement& agreement, CheckpointService& checkpoints,
           Duration patience)
      : mesh_(mesh), agreement_(agreement), checkpoints_(checkpoints), patience_(patience) {}

  /// Ignores other kinds of message.
  void deliver(const LauncherId& sender, const Fields& fields);
  /// A new connection must carry what the old one may have lost. Before any status goes over it.
  void repeat_for(const LauncherId& id);
  /// Before the status is sent, upon which node 0 would start the ranks.
  void follow_attempt(Time now);
  /// On node 0: whether a member is still handing back.
  bool holds_start() const;
  /// Those that the agreement wants to hear, and the one that is being sent pieces.
  Wanted wanted() const;
  /// After the status is sent, since an heir takes nothing before that has named it.
  void advance();

 private:
  /// The other end, and the tag of the attempt that pieces are handed back for, or else 0.
  using Transfer = std::pair<LauncherId, std::uint64_t>;
  struct Departure {
    Transfer transfer;
    std::vector<Bequest> bequests;
    bool is_listed = false;  ///< On the present connection.
    std::uint64_t sent = 0;
    /// The heir's recent counts of bytes. Empty until it has accepted the list.
    std::deque<std::pair<Time, std::uint64_t>> answers{};
  };
  /// Checks pieces a little at a time, since a launcher that is busy for long counts as lost.
  struct PieceCheck {
    void advance(std::uint64_t bytes);

    std::vector<Bequest> pieces;
    std::vector<Bequest> damaged;
    std::size_t next = 0;
    std::uint64_t offset = 0, checksum = 0;  ///< Within the next.
  };
  struct Arrival {
    std::shared_ptr<const Fd> file;  ///< Null once nothing more is wanted.
    std::vector<Bequest> bequests;
    std::uint64_t total = 0;
    std::uint64_t taken = 0;
    /// The heir keeps only one copy of each piece, so it checks both.
    PieceCheck of_arrived{}, of_own{};
  };

  std::optional<Transfer> due_departure() const;
  void tell_node_0();
  void send_list(Departure& departure);
  void send_bytes(Departure& departure);
  void take_answer(Departure& departure, std::uint64_t taken);
  void note_answer(HeirAnswer answer);

  bool may_take(const Transfer& transfer) const;
  void take_list(const Transfer& transfer, std::string_view list);
  void admit(const Transfer& transfer);
  bool has_room_for(std::uint64_t bytes) const;
  void take_bytes(const Transfer& transfer, std::uint64_t offset, std::string_view bytes);
  void answer(const Transfer& transfer);
  void release(Arrival& arrival);

  Mesh& mesh_;
  AttemptAgreement& agreement_;
  CheckpointService& checkpoints_;
  Duration patience_;
  std::optional<Departure> departure_;
  std::map<Transfer, Arrival> arrivals_;
  std::uint64_t tag_ = 0;        ///< Of the last attempt that has run here.
  std::deque<int> owed_places_;  ///< In that attempt. The first is being served.
  Time answered_at_;
  bool hands_back_ = false;
  /// By member, the tag of the attempt for which it is handing back, or 0.
  std::map<LauncherId, std::uint64_t> handing_back_;
};

}  // namespace landfall
