#include "roles/gateway/overload/port_shedder.h"

#include <algorithm>
#include <utility>

namespace genpin {
namespace {

using std::chrono::milliseconds;

// Of a message, which take about as long to parse as any request takes to read and refuse.
constexpr double kBytesInUnit = 4096;
constexpr Duration kPeriod = milliseconds(20);
// Half of what the window allows for all queues together.
constexpr Duration kTarget = milliseconds(5);

// A long wait is a quarter of a request's life, within these bounds. An answer waits as long on its way out.
constexpr Duration kLeastLongWait = milliseconds(10);
constexpr Duration kMostLongWait = milliseconds(50);
// Below these, the requests are not what keeps the thread, and refusing them would not help.
constexpr double kLeastWorkEachSecond = 600;
constexpr double kLeastBusy = 0.2;
// Or a request's life, if that is shorter.
constexpr Duration kPatience = milliseconds(150);
constexpr Duration kLull = milliseconds(200);
// A refusal counts as this part of the message.
constexpr double kRefusing = 0.1;
constexpr double kBestKept = 0.9;
// Of the mean message. Refusing a smaller one would save nothing.
constexpr double kTrifle = 1. / 8;
// A backlog is on its way out if the wait falls by this part of the time that passes.
constexpr double kSlowestDrain = 0.05;
constexpr double kNegligible = 0.01;

}  // namespace

bool PortShedder::Admit(const Unparsed& message, Instant now) {
  if (now >= period_.began + kPeriod) Judge(now);
  const double work = 1 + (static_cast<double>(message.bytes) / kBytesInUnit);
  const Duration age = now - message.arrived;
  const bool waited = std::min(message.arrived, message.backlog_since) < now - kTarget;
  bool refused = shedding_ && message.single && waited && work > kTrifle * mean_work_;
  if (shedding_ || behind_for_ > Seconds()) {
    const CpuLedger::Sender sender = senders_.Find(message.sender);
    refused = refused && !sender.IsLight(false, work);
    sender.Use(false, refused ? kRefusing * work : work);
  }
  ++period_.messages;
  period_.came += work;
  period_.waited += work * age;
  if (refused) period_.refused += work;
  return !refused;
}

void PortShedder::NoteLife(Duration life) {
  period_.lives += life;
  ++period_.requests;
}

void PortShedder::Judge(Instant now) {
  const Period period = std::exchange(period_, {.began = now, .cpu_seconds = cpu_seconds_()});
  senders_.Age();
  mean_work_ = std::max(kBestKept * mean_work_, period.came / std::max(period.messages, 1.));
  const Seconds length = now - period.began;
  const Seconds wait = period.waited / std::max(period.came, 1.);
  const Seconds life = period.requests > 0 ? period.lives / period.requests : Seconds::max();
  const bool busy = period.came >= kLeastWorkEachSecond * length.count() &&
                    period_.cpu_seconds - period.cpu_seconds >= kLeastBusy * length.count();
  const bool behind = busy && wait > std::clamp<Seconds>(life / 4, kLeastLongWait, kMostLongWait);
  wait_if_draining_ = behind_for_ == Seconds() ? wait : wait_if_draining_ - (kSlowestDrain * length);
  behind_for_ = behind ? behind_for_ + std::min<Seconds>(length, 2 * kPeriod) : Seconds();
  // One that is past saving must not hold up what comes after it.
  const bool draining = wait < wait_if_draining_ && wait < life;
  if (draining) wait_if_draining_ = std::min<Seconds>(wait_if_draining_, wait + kMostLongWait);
  refused_share_ = (refused_share_ + (period.refused / (period.came + 1))) / 2;
  shedding_ = (behind && behind_for_ >= std::min<Seconds>(kPatience, life / 2) && !draining) ||
              (shedding_ && refused_share_ > kNegligible && length < kLull);
}

}  // namespace genpin
