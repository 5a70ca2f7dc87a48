#pragma once

#include <deque>

#include "launcher/restart/attempt_agreement.hpp"
#include "launcher/restart/checkpoint_service.hpp"
#include "launcher/restart/mesh.hpp"

namespace landfall {

/// Carries the pieces of a launcher that leaves to its heir, over the mesh. It serves both ends.
class Handover {
 public:
  Handover(Mesh& mesh, AttemptAgreement& agreement, CheckpointService& checkpoints)
      : mesh_(mesh), agreement_(agreement), checkpoints_(checkpoints) {}

  /// Ignores other kinds of message.
  void deliver(const LauncherId& sender, const Fields& fields);
  /// A new connection must carry what the old one may have lost.
  void repeat_for(const LauncherId& id);
  /// After the status is sent, since an heir takes nothing before that has named it.
  void advance();

 private:
  struct Departure {
    LauncherId heir;
    std::vector<Bequest> bequests;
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

  void send_list(const LauncherId& heir);
  void send_bytes(Departure& departure);
  void take_answer(Departure& departure, const Fields& fields);

  void take_list(const LauncherId& sender, std::string_view list);
  void admit(const LauncherId& sender);
  bool has_room_for(std::uint64_t bytes) const;
  void take_bytes(const LauncherId& sender, std::uint64_t offset, std::string_view bytes);
  void answer(const LauncherId& sender);
  void release(Arrival& arrival);

  Mesh& mesh_;
  AttemptAgreement& agreement_;
  CheckpointService& checkpoints_;
  std::optional<Departure> departure_;
  std::map<LauncherId, Arrival> arrivals_;
};

}  // namespace landfall
