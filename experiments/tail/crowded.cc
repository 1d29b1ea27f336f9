// Rules for hedging, in a simulated fleet of crowded hosts. Gateways lose their cores too, and pay for each
// frame. See journal/hedging-on-crowded-hosts.md. The environment sets the switches.
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <functional>
#include <random>
#include <string>
#include <vector>

#include "base/peer_share.h"
#define private public  // to read a budget
#include "roles/gateway/scatter/account.h"
#undef private

namespace genpin {
namespace {

double Switch(const char* name, double usual) {
  return getenv(name) != nullptr ? std::stod(getenv(name)) : usual;
}

// The fleet. Times are in ms.
const double kRate = Switch("RATE", 20);  // requests a ms
const size_t kGateways = Switch("GATEWAYS", 56), kSets = Switch("SETS", 16), kCopies = Switch("COPIES", 12);
const size_t kLanes = Switch("LANES", 1);
const double kStolen = Switch("STOLEN", 0.10), kBurst = Switch("BURST", 3.3), kSpread = Switch("SPREAD", 1);
const double kPass = Switch("PASS", 1.2), kQuery = Switch("QUERY", 0.075), kWire = Switch("WIRE", 1.1);
const double kUneven = Switch("UNEVEN", 0);  // the spread of the logarithm of the replicas' speeds
const double kGatewaysStolen = Switch("GSTOLEN", 1.4), kStragglers = Switch("STRAGGLERS", 0.01);
// Every 2 s: 1, all packets wait up to 30 ms; 2, a quarter of the replicas stop for 100 ms; 3, all lose a
// quarter of their speed for 300 ms.
const int kTrouble = Switch("TROUBLE", 0);

// The rules. The defaults are those of 0.7.0.
const double kWait = Switch("WAIT", 1);                // a factor on the patience
const double kQueued = Switch("QUEUED", 1);            // on what queues add to it
const double kAgain = Switch("AGAIN", 1);              // on a hedge's own
const double kLostAfter = Switch("LOST", 4);           // patiences, after which no budget is needed
const bool kFree = Switch("FREE", 0) != 0;             // no budget
const bool kOneBudget = Switch("ONE", 0) != 0;         // for all sets of a lane
const double kTwice = Switch("TWICE", 0);              // the share of rounds that go to two copies at once
const bool kLooksUpTwice = Switch("LOOKUP2", 0) != 0;  // the same for look-ups
const bool kCancels = Switch("CANCEL", 0) != 0;        // A replica hears when its frame is no longer wanted.
const bool kToQuickest = Switch("QUICK", 0) != 0;      // Hedges go to the copy that has been quickest.
const bool kKnowsStolen = Switch("ORACLE", 0) != 0;  // Copies that lose a quarter of their time get nothing.
const double kGate = Switch("GATE", 0);     // No frame is late until this share of its round is answered,
const double kGrace = Switch("GRACE", 0);   // and so many patiences more have passed.
const double kRelative = Switch("REL", 0);  // or this share of the time until then.
const double kLast = Switch("LAST", 0);     // So many last frames of a round need no budget,
const double kLastWait = Switch("LASTWAIT", 1);  // and wait so many patiences.
const double kGraded = Switch("GRADED", 0);  // A frame waits the root of this over the savings, in patiences.
// A frame's patience is multiplied by from 1 - SLOPE / 4 to 1 + 3 SLOPE / 4, as its round is answered or not.
const double kSlope = Switch("SLOPE", 0);
// Which replies earn: 0, those that were not overdue; 2, those within the plain patience; 1, both.
const int kLenient = Switch("LENIENT", 0);
const double kEarn = Switch("EARN", 1);    // a factor on what replies earn and forfeit
const double kSaved = Switch("SAVED", 0);  // further hedges that may be saved, times 0.4
const double kPasses =
    Switch("PASSES", 0);  // A frame waits for at least so many of the usual times in a replica.
const double kCheap =
    Switch("CHEAP", 0);  // Replies earn up to twice as much, by the patience over so many of those.
const bool kKnowsPasses = Switch("SHORTEST", 0) != 0;  // The better of two draws, by their passes just now.
const double kGap = Switch("GAP", 3.2);

Instant At(double ms) { return Instant(Duration(static_cast<int64_t>(ms * 1e6))); }
Duration Of(double ms) { return At(ms).time_since_epoch(); }
double Ms(Duration time) { return static_cast<double>(time.count()) / 1e6; }

struct Tally {
  std::vector<float> requests;
  double rounds = 0, round = 0, hedge = 0, network = 0, replica = 0, slow_rounds = 0;
  double frames = 0, held = 0, firsts = 0, hedges = 0, patience = 0, denied = 0;
};

class Fleet {
 public:
  Fleet(uint64_t seed, Tally& tally) : random_(seed), weather_(seed + 999), tally_(tally) {
    for (size_t i = 0; i < kSets * kCopies; ++i) {
      const double stolen = Stolen();
      copies_.push_back({stolen, NewCore(stolen), NewCore(stolen), NewCore(stolen), NewCore(stolen)});
      if (kUneven > 0) copies_.back().speed = std::lognormal_distribution(0., kUneven)(weather_);
    }
    for (size_t i = 0; i < kGateways; ++i) {
      const double stolen = std::min(0.5, kGatewaysStolen * Stolen());
      Gateway& gateway = gateways_.emplace_back(NewCore(stolen), NewCore(stolen), NewCore(stolen),
                                                NewCore(kStolen * kGatewaysStolen / 1.4),
                                                NewCore(kStolen * kGatewaysStolen / 1.4));
      while (gateway.lanes.size() < kLanes) {
        Lane& lane = gateway.lanes.emplace_back(&gateway, NewCore(stolen));
        while (lane.links.size() < copies_.size()) lane.links.emplace_back(Uniform(random_));
        lane.patience.resize(kSets + 1);
        lane.budgets.resize(kSets + 1);
        for (HedgeBudget& budget : lane.budgets) budget.in_flight_ += kSaved;
      }
      After(Uniform(random_) * kGap, [&, this] { Batch(gateway); });
      After(0, [&, this] { Arrive(gateway); });
    }
  }

  void Run() {
    for (; step_ * kStep < kEnd + kLife; ++step_) {
      now_ = step_ * kStep;
      if (step_ % 4 == 0) {
        for (size_t copy = 0; copy < copies_.size(); ++copy) Serve(copy, 4 * kStep);
      }
      auto& due = events_[step_ % events_.size()];
      for (size_t i = 0; i < due.size(); ++i) std::exchange(due[i], nullptr)();
      due.clear();
    }
  }

 private:
  static constexpr double kStep = 0.025, kBegin = 4000, kEnd = 10'000, kLife = 300;

  // It serves in order, and is away in bursts.
  struct Core {
    double stolen;
    std::minstd_rand random;
    double leaves = 0, returns = 0, free = 0;

    double Done(double from, double cost) {
      from = std::max(from, free);
      while (returns < from) {
        leaves = returns + std::exponential_distribution(stolen / (1 - stolen) / kBurst)(random);
        returns = leaves + std::min(60., std::lognormal_distribution(
                                             std::log(kBurst) - (kSpread * kSpread / 2), kSpread)(random));
      }
      return free = (from >= leaves ? returns : from) + cost;
    }
  };
  struct Sent;
  struct Copy {
    double stolen;
    Core tunnel, reader, slice, other_slice;
    std::deque<Sent*> held;
    double work = 0, passes = 0, speed = 1;
  };
  struct Gateway;
  struct Lane {
    Gateway* gateway;
    Core core;
    std::vector<PeerShare> links;
    std::vector<Patience> patience;  // by set, and then for look-ups
    std::vector<HedgeBudget> budgets;
    Patience all;
    UsualLatency usual;
    double held = 0;  // a median
  };
  struct Gateway {
    Core tunnel, port, worker, client, client_tunnel;
    std::deque<Lane> lanes;
    std::vector<double> gathered;  // when each was sent
    size_t turn = 0;
  };
  struct Part;
  struct Trip {
    Lane* lane;
    std::vector<double> requests;
    bool look_up;
    double begun = 0, gate = 1e18;
    size_t sets = 0, left = 0;
    std::vector<Part*> parts;
  };
  struct Part {
    Trip* round;
    size_t set;
    std::vector<Sent*> frames;
    bool covered = false, denied = false;
  };
  struct Sent {
    Part* part;
    size_t copy;
    double at, patience;
    double arrived = 0, ends = 0;
    bool unwanted = false, dropped = false, replied = false, overdue = false;
  };

  static double Uniform(std::mt19937_64& random) { return std::uniform_real_distribution()(random); }
  double Stolen() { return kStolen * (Uniform(weather_) < 0.03 ? 4.5 : 0.3 + (1.2 * Uniform(weather_))); }
  Core NewCore(double stolen) { return {stolen, std::minstd_rand(weather_())}; }
  bool Counts(double at) const { return at > kBegin && at < kEnd; }
  void After(double ms, std::function<void()> what) {
    const auto steps = std::min<size_t>(events_.size() - 1, (ms / kStep) + Uniform(random_));
    events_[(step_ + steps) % events_.size()].push_back(std::move(what));
  }
  void On(Core& core, double cost, std::function<void()> what) {
    After(core.Done(now_, cost) - now_, std::move(what));
  }
  double IntoTrouble() const { return now_ < kBegin + 500 ? 1e9 : std::fmod(now_ - kBegin - 500, 2000); }
  void Carry(Core& from, Core& to, std::function<void()> what) {
    constexpr double kPacket = 0.03;
    const double wire = std::max(0., kTrouble == 1 ? 30 - IntoTrouble() : 0) +
                        (kWire * std::lognormal_distribution(0., 0.5)(random_));
    After(from.Done(now_, kPacket) - now_ + wire,
          [&to, this, what = std::move(what)]() mutable { On(to, kPacket, std::move(what)); });
  }

  void Arrive(Gateway& gateway) {
    After(std::exponential_distribution(kRate / kGateways)(random_), [&, this] { Arrive(gateway); });
    const auto take = [&, this, sent = now_] {
      if (Uniform(random_) > 0.05) return gateway.gathered.push_back(sent);
      On(gateway.worker, 0.05, [&, this, sent] { Begin(gateway, {sent}, true); });
    };
    After(gateway.client.Done(now_, 0) - now_ + kWire,
          [&, this, take] { On(gateway.tunnel, 0.01, [&, this, take] { On(gateway.port, 0.01, take); }); });
  }

  void Batch(Gateway& gateway) {
    if (gateway.gathered.empty()) return After(0.1, [&, this] { Batch(gateway); });
    After(kGap, [&, this] { Batch(gateway); });
    const double planning = 0.6 + (0.1 * gateway.gathered.size());
    On(gateway.worker, 0, [&, this, planning, requests = std::exchange(gateway.gathered, {})] {
      After(planning, [&, this, requests] { Begin(gateway, requests, false); });
    });
  }

  void Begin(Gateway& gateway, std::vector<double> requests, bool look_up) {
    Lane& lane = gateway.lanes[gateway.turn++ % kLanes];
    Trip& round = rounds_.emplace_back(&lane, std::move(requests), look_up);
    On(lane.core, 0, [&, this] {
      round.begun = now_;
      round.left = round.sets = round.look_up ? std::min<size_t>(4, kSets) : kSets;
      const size_t first = random_() % kSets;
      const bool twice = round.look_up ? kLooksUpTwice : Uniform(random_) < kTwice;
      for (size_t i = 0; i < round.sets; ++i) {
        Part& part = parts_.emplace_back(&round, (first + i) % kSets);
        round.parts.push_back(&part);
        Send(part, Choose(part));
      }
      for (Part* part : round.parts) {
        if (twice) Send(*part, Choose(*part));
      }
    });
  }

  static size_t Kind(const Part& part) { return part.round->look_up ? kSets : part.set; }
  static HedgeBudget& Budget(const Part& part) {
    return part.round->lane->budgets[kOneBudget && !part.round->look_up ? 0 : Kind(part)];
  }

  size_t Choose(const Part& part) const {
    Lane& lane = *part.round->lane;
    std::vector<size_t> allowed;
    std::vector<Duration> arrears;
    for (size_t copy = part.set * kCopies; copy < (part.set + 1) * kCopies; ++copy) {
      if (std::ranges::count(part.frames, copy, &Sent::copy) > 0) continue;
      allowed.push_back(copy);
      arrears.push_back(kKnowsStolen && copies_[copy].stolen > 0.25
                            ? Of(1000)
                            : lane.links[copy].Lag(At(now_)) - lane.all.BeforeHedge());
    }
    std::vector<PeerShare*> fit;
    for (const size_t i : NotMostBehind(arrears)) fit.push_back(&lane.links[allowed[i]]);
    const PeerShare* const chosen =
        kToQuickest && !part.frames.empty()
            ? std::ranges::min(fit, {}, [this](const PeerShare* link) { return link->Slowness(At(now_)); })
            : fit[PeerShare::Next(fit, At(now_))];
    if (!kKnowsPasses) return chosen - lane.links.data();
    const auto pass = [this](size_t copy) {
      return (kPass + copies_[copy].work) / copies_[copy].speed / (1 - copies_[copy].stolen);
    };
    return std::ranges::min(
        {chosen - lane.links.data(), fit[PeerShare::Next(fit, At(now_))] - lane.links.data()}, {}, pass);
  }

  void Send(Part& part, size_t number) {
    Trip& round = *part.round;
    Lane& lane = *round.lane;
    const Patience& patience = lane.patience[Kind(part)];
    const double wait = kWait * (part.frames.empty() ? 1 : kAgain) *
                        std::lerp(Ms(*patience), Ms(patience.BeforeHedge()), kQueued);
    if (Counts(now_)) ++(part.frames.empty() ? tally_.firsts : tally_.hedges);
    if (Counts(now_) && part.frames.empty()) tally_.patience += wait;
    Sent& frame = frames_.emplace_back(&part, number, now_, wait);
    part.frames.push_back(&frame);
    Budget(part).Sent();
    if (!round.look_up) lane.links[number].Owe(At(now_));
    On(lane.core, 0.025, [&, this] {
      Carry(lane.gateway->tunnel, copies_[frame.copy].tunnel,
            [&, this] { On(copies_[frame.copy].reader, 0.05, [&, this] { Take(frame); }); });
    });
    Recheck(frame, wait * std::min(kGraded > 0 ? 0.5 : 1 - (kSlope / 4), kLastWait));
  }

  void Recheck(Sent& frame, double after) {
    After(after, [&, this] {
      if (!frame.part->covered) On(frame.part->round->lane->core, 0, [&, this] { Hedge(frame); });
    });
  }

  static double Overdue(const Sent& frame, double patiences = 1) {
    const Trip& round = *frame.part->round;
    const double unanswered = (std::max(1., 1. * round.left) - 0.5) / (round.sets + 1);
    patiences *= 1 + (kSlope * (unanswered - 0.25));
    patiences = std::max(patiences, std::min(1., kPasses * round.lane->held / frame.patience));
    return std::max(frame.at + (patiences * frame.patience),
                    kGate > 0 && !round.look_up
                        ? round.gate + (kGrace * frame.patience) + (kRelative * (round.gate - round.begun))
                        : 0);
  }

  void Hedge(Sent& frame) {
    Part& part = *frame.part;
    Trip& round = *part.round;
    if (part.covered || part.frames.back() != &frame || part.frames.size() == kCopies ||
        now_ > round.begun + kLife)
      return;
    const bool lost = now_ - frame.at > kLostAfter * frame.patience / kWait;
    const bool last = !round.look_up && round.left <= kLast;
    const double due =
        last ? frame.at + (kLastWait * frame.patience)
             : Overdue(frame, kGraded > 0 ? std::sqrt(kGraded / std::max(1., Budget(part).saved_)) : 1);
    if (!lost && now_ + kStep < due)
      return Recheck(frame, std::min(kSlope > 0 ? frame.patience / 8 : 0.3, due - now_));
    frame.overdue = true;
    const size_t copy = Choose(part);
    const PeerShare& link = round.lane->links[copy];
    const bool queues = link.owed() > 1 && link.Lag(At(now_)) > *round.lane->all;
    if (queues || !(kFree || lost || last || Budget(part).Allows())) {
      if (!std::exchange(part.denied, true) && Counts(now_)) ++tally_.denied;
      return Recheck(frame, kLast > 0 ? 0.5 : 2);
    }
    Budget(part).Spend();
    Send(part, copy);
  }

  static double Work(const Sent& frame) { return kQuery * frame.part->round->requests.size(); }

  void Take(Sent& frame) {
    Copy& copy = copies_[frame.copy];
    frame.arrived = now_, frame.ends = copy.passes + 1;
    if (frame.part->round->look_up) return Reply(frame);
    copy.held.push_back(&frame);
    copy.work += Work(frame);
  }

  void Serve(size_t number, double time) {
    Copy& copy = copies_[number];
    if (copy.held.empty()) return;
    const size_t turn = number + static_cast<size_t>(now_ / 2000);
    if (kTrouble == 2 && IntoTrouble() < 100 && turn % 4 == 0) return;
    const double speed = copy.speed * (1 - copy.stolen) * (kTrouble == 3 && IntoTrouble() < 300 ? 0.75 : 1);
    copy.passes += time * speed / (kPass + copy.work);
    std::erase_if(copy.held, [&, this](Sent* frame) {
      const bool done = frame->ends <= copy.passes;
      if (!done && now_ < frame->part->round->begun + kLife && !frame->unwanted) return false;
      frame->dropped = !done;
      copy.work -= Work(*frame);
      After(std::max(copy.slice.Done(now_, 0), copy.other_slice.Done(now_, 0)) - now_,
            [=, this] { Reply(*frame); });
      return true;
    });
  }

  void Reply(Sent& frame) {
    frame.ends = now_ - frame.arrived;
    if (Counts(now_) && !frame.part->round->look_up && !frame.dropped)
      ++tally_.frames, tally_.held += frame.ends;
    After(Uniform(random_) < kStragglers ? 100 : 0, [&, this] {
      Carry(copies_[frame.copy].tunnel, frame.part->round->lane->gateway->tunnel,
            [&, this] { On(frame.part->round->lane->core, 0.03, [&, this] { Receive(frame); }); });
    });
  }

  // It is an inquiry, and so has a reply of its own.
  void Cancel(Sent& frame) {
    Lane& lane = *frame.part->round->lane;
    Copy& copy = copies_[frame.copy];
    On(lane.core, 0.025, [&, this] {
      Carry(lane.gateway->tunnel, copy.tunnel, [&, this] {
        On(copy.reader, 0.02, [&, this] {
          frame.unwanted = true;
          Carry(copy.tunnel, lane.gateway->tunnel, [&, this] { On(lane.core, 0.02, [] {}); });
        });
      });
    });
  }

  void Receive(Sent& frame) {
    Part& part = *frame.part;
    Trip& round = *part.round;
    Lane& lane = *round.lane;
    const double took = now_ - frame.at, held = frame.ends;
    frame.replied = true;
    if (frame.dropped && took < frame.patience) {
      Budget(part).Failed();
      return lane.links[frame.copy].Settle(At(frame.at), At(now_));
    }
    const Duration queued = Of(0.35 * std::max(0., held - 6));
    lane.patience[Kind(part)].Observe(Of(took), queued);
    if (kSlope > 0) {
      Budget(part).Replied(
          (kLenient != 2 && !frame.overdue) || (kLenient > 0 && took <= frame.patience),
          kCheap > 0 ? std::clamp(frame.patience / (kCheap * lane.held + 1e-9), 1., 2.) : kEarn);
    } else if (took > frame.patience && now_ <= Overdue(frame)) {
      Budget(part).Failed();  // The whole round is late.
    } else {
      Budget(part).Replied(took <= frame.patience, kEarn);
    }
    if (!round.look_up) {
      lane.held += held > lane.held ? 0.02 : -0.02;
      lane.all.Observe(Of(took), queued);
      lane.usual.Observe(Of(took));
      lane.links[frame.copy].Answered(At(frame.at), At(now_), *lane.usual);
    }
    if (frame.dropped || std::exchange(part.covered, true)) return;
    for (Sent* other : part.frames) {
      if (kCancels && !other->replied && !round.look_up) Cancel(*other);
    }
    if (round.sets - --round.left >= kGate * round.sets) round.gate = std::min(round.gate, now_);
    if (round.left > 0) return;
    Gateway& gateway = *lane.gateway;
    if (round.look_up) return gateway.gathered.push_back(round.requests[0]);
    if (Counts(round.begun)) {
      ++tally_.rounds, tally_.round += now_ - round.begun, tally_.slow_rounds += now_ - round.begun > 30;
      tally_.hedge += frame.at - round.begun, tally_.network += took - held, tally_.replica += held;
    }
    On(gateway.port, 0.2, [&, this] {
      Carry(gateway.tunnel, gateway.client_tunnel, [&, this] {
        for (const double sent : round.requests) {
          if (Counts(sent)) tally_.requests.push_back(now_ - sent);
        }
      });
    });
  }

  std::mt19937_64 random_, weather_;
  Tally& tally_;
  std::vector<Copy> copies_;
  std::deque<Gateway> gateways_;
  std::deque<Trip> rounds_;
  std::deque<Part> parts_;
  std::deque<Sent> frames_;
  std::vector<std::vector<std::function<void()>>> events_{1 << 14};
  size_t step_ = 0;
  double now_ = 0;
};

}  // namespace
}  // namespace genpin

int main(int count, char** words) {
  using namespace genpin;
  Tally tally;
  const double seeds = Switch("SEEDS", 1), first = Switch("SEED", 1);
  for (int seed = 0; seed < seeds; ++seed) Fleet(first + seed, tally).Run();
  std::vector<float>& all = tally.requests;
  all.resize(std::max<size_t>(all.size(), 0.99 * seeds * kRate * 6000), 300);  // those never answered
  std::ranges::sort(all);
  std::printf(
      "%-60s p50 %4.1f p99 %5.1f late %5.2f%% | round %4.1f = %3.1f + %3.1f + %3.1f, over 30: %5.2f%% | "
      "frame "
      "%3.1f patience %4.1f hedged %3.0f%% denied %4.1f%%\n",
      count > 1 ? words[1] : "", all[all.size() / 2], all[all.size() * 99 / 100],
      100. * (all.end() - std::ranges::upper_bound(all, 40)) / all.size(), tally.round / tally.rounds,
      tally.hedge / tally.rounds, tally.network / tally.rounds, tally.replica / tally.rounds,
      100 * tally.slow_rounds / tally.rounds, tally.held / tally.frames, tally.patience / tally.firsts,
      100 * tally.hedges / tally.firsts, 100 * tally.denied / tally.firsts);
}
