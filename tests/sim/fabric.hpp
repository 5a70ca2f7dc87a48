#pragma once

#include <deque>
#include <list>

#include "network.hpp"
#include "pages.hpp"
#include "transport/fabric/card.hpp"

namespace landfall::sim {

/// The cards of all lanes. They reorder writes, read their source late, land in two parts, store
/// old bytes again seconds later, and go on while their engines are paused. An abandoned
/// connection still delivers its writes, with the bytes that it was given or with later ones.
///
/// It also judges the rings, whose errors the protocol's checksums and resends would hide.
class Fabric final : Actor {
 public:
  Fabric(Stage& stage, Network& network) : Actor(kUnharmed), stage_(stage), network_(network) {}

  class Port final : public FabricCard {
   public:
    Port(Fabric& fabric, int node, int lane, std::size_t bytes, std::function<void()> on_event)
        : fabric_(fabric),
          node_(node),
          lane_(lane),
          memory_(bytes),
          on_event_(std::move(on_event)) {}

    std::span<std::byte> memory() override { return memory_.bytes(); }
    bool write(const Write& write) override { return fabric_.post(*this, write); }
    std::span<const Event> poll() override;
    bool can_connect_anew() const override { return fabric_.stage_.scenario.cards_connect_anew; }
    void open_spare() override { spares_.emplace_back(); }
    bool write_anew(const Write& write, bool /*with_small_packets*/) override {
      return fabric_.post_anew(*this, write);
    }
    void close_spares() override { spares_.clear(); }
    bool has_events() const { return !events_.empty(); }

   private:
    friend class Fabric;

    /// From when a write is posted until its target has been told of it.
    struct Unread {
      Extent place;
      std::uint32_t label;
    };

    void report(const Event& event);

    Fabric& fabric_;
    int node_;
    int lane_;
    Pages memory_;
    std::function<void()> on_event_;
    std::deque<Event> events_;
    std::vector<Event> polled_;
    std::list<Unread> unread_;
    // By peer.
    std::map<int, Time> connected_at_;
    std::map<int, int> connection_;  ///< Counts the renewals.
    /// By peer and connection.
    std::map<std::pair<int, int>, Time> retry_at_;
    /// By peer and place in its memory: the last frame, which tells a repeated one.
    std::map<std::pair<int, std::size_t>, Packet> frames_;
    /// By peer, when a spare's connection will stand. Never, once it has been used.
    std::vector<std::map<int, Time>> spares_;
  };

  Port& add_port(int node, int lane, std::size_t bytes, const std::function<void()>& on_event);

 private:
  struct Transfer {
    Port* source;
    Port* target;
    FabricCard::Write write;
    Packet bytes;
    Time posted;
    int connection;

    bool is_abandoned() const { return connection != source->connection_[write.peer]; }
  };

  void act() override;
  void after(Duration time, std::function<void()> deed);
  Duration draw_delay();

  bool post(Port& source, const FabricCard::Write& write);
  bool post_anew(Port& source, const FabricCard::Write& write);
  void start(Port& source, const FabricCard::Write& write);
  void depart(const Transfer& transfer);
  static void complete(const Transfer& transfer);
  void land(const Transfer& transfer);
  static void store(const Transfer& transfer, std::size_t from, std::size_t to);

  Stage& stage_;
  Network& network_;
  std::map<std::pair<int, int>, Port> ports_;  ///< By node and lane.
  std::multimap<Time, std::function<void()>> deeds_;
};

}  // namespace landfall::sim
