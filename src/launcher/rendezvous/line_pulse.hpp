#pragma once

#include <fmt/format.h>

#include "base/format.hpp"
#include "base/log.hpp"
#include "launcher/rendezvous/rendezvous.hpp"
#include "launcher/rendezvous/tls_connection.hpp"

namespace landfall {

/// Asks whether the launcher at the other end lives. A proxy may go on answering TCP's own probes.
class LinePulse {
 public:
  /// Returns whether the message was for it.
  bool take(const Fields& fields, TlsConnection& connection) {
    unanswered_ = 0;
    if (!is_message(fields, kPulse, 1)) return false;
    if (fields[1] == kQuestion) connection.send({kPulse, ""});
    if (fields[1] == kLast) connection.give_up("its launcher has ended");
    return true;
  }

  /// While there is nothing else to wait for. Tells the user after each `limit` without an answer,
  /// and waits on, since a paused node may still succeed. Returns when it is due again.
  Time ask(TlsConnection& connection, int node, Duration limit, Time now) {
    if (now < next_question_) return next_question_;
    if (unanswered_ > 0 && unanswered_ % kQuestions == 0) {
      log_without_waiting(
          format_log_line("waits for node {}, whose launcher has not answered for {}: it is "
                          "paused, or dead behind a proxy",
                          node, format_duration(limit * (unanswered_ / kQuestions))));
    }
    ++unanswered_;
    connection.send({kPulse, kQuestion});
    return next_question_ = now + limit / kQuestions;
  }

  /// For a launcher that ends before its job has.
  static void stop(TlsConnection& connection) { connection.send({kPulse, kLast}); }

 private:
  static constexpr const char* kPulse = "pulse";
  static constexpr const char* kQuestion = "?";
  static constexpr const char* kLast = "last";
  /// Questions count, and not time, so that this launcher's own pause counts nothing.
  static constexpr int kQuestions = 8;

  Time next_question_;
  int unanswered_ = 0;
};

}  // namespace landfall
