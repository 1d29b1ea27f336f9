// Rules for hedging, in a simulated fleet. See journal/hedge-storms.md. The environment sets the switches.
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <queue>
#include <random>
#include <string>
#include <vector>

#include "base/test_peers.h"
#include "roles/gateway/scatter/account.h"

namespace genpin {
namespace {

double Switch(const char* name, double usual) {
  return getenv(name) != nullptr ? std::stod(getenv(name)) : usual;
}
// The defaults are the rules of 0.5.0.
const bool kBySet = Switch("SET", 0) != 0;  // one budget for a set, and not for each copy
const double kSaved = Switch("SAVED", 6);
const double kEarned = Switch("EARN", 0.3);
const double kLostAfter = Switch("LOST", 4);       // patiences, after which no budget is needed
const double kRefund = Switch("REFUND", 0);        // for a hedge that answers first
const double kEarnedInTime = Switch("TIMELY", 0);  // for a reply that was not overdue
const double kLostIfLate = Switch("LATE", 0);      // for one that was
const bool kAsBuilt = Switch("BUILT", 0) != 0;     // HedgeBudget, in place of the budgets above
const double kQueuedTimes = Switch("QUEUED", 1);   // a factor on what queues add to the patience
const double kPatienceTimes = Switch("WAIT", 1);
const double kDeclinesAt =
    Switch("DECLINE", 1e9);  // A replica whose pass takes so many patiences declines hedges.
const bool kCancels = Switch("CANCEL", 0) != 0;    // A replica hears when its frame is no longer wanted.
const bool kToQuickest = Switch("QUICK", 0) != 0;  // Hedges go to the copy that has been quickest.

double Ms(Duration time) { return static_cast<double>(time.count()) / 1e6; }
Duration Of(double ms) { return AtMs(ms).time_since_epoch(); }

enum class Trouble : uint8_t { kNone, kNetwork, kSome, kLoaders };
struct Fleet {
  const char* name;
  size_t gateways, sets, copies;
  double gap, pass, load;  // ms, ms, and a share of what is not stolen
  // Every 2 s, all packets wait up to 30 ms, or a quarter of the replicas stop for 100 ms, or all lose a
  // quarter of their speed for 300 ms.
  Trouble trouble;
};

class Storms {
 public:
  Storms(const Fleet& fleet, uint64_t seed)
      : fleet_(fleet), random_(seed), weather_(seed + 999), copies_(fleet.sets * fleet.copies) {
    views_.resize(fleet.gateways * fleet.sets);
    for (View& view : views_) {
      while (view.links.size() < fleet.copies) view.links.emplace_back(Uniform(random_));
      view.budgets.assign(fleet.copies, kSaved);
    }
    for (size_t gateway = 0; gateway < fleet.gateways; ++gateway)
      After(Uniform(random_) * fleet.gap, [=, this] { Begin(gateway); });
  }

  // Adds the rounds' latencies. Returns hedges for each first frame.
  double Run(std::vector<double>& latencies) {
    for (int step = 0; now_ < kEnd + kLife; now_ = ++step * kStep) {
      for (size_t copy = 0; copy < copies_.size(); ++copy) Serve(copy, step);
      const double end = now_ + kStep;
      while (!events_.empty() && events_.begin()->first < end) {
        const auto event = events_.extract(events_.begin());
        now_ = event.key();
        event.mapped()();
      }
    }
    for (const Trip& round : rounds_) {
      if (round.begun > kBegin && round.begun < kEnd) latencies.push_back(round.took);
    }
    return (static_cast<double>(frames_.size()) / static_cast<double>(parts_.size())) - 1;
  }

 private:
  static constexpr double kStep = 0.1, kBegin = 3000, kEnd = 11'000, kLife = 300;

  struct View {  // a gateway's, of a set
    std::vector<PeerShare> links;
    std::vector<double> budgets;
    HedgeBudget built;
    Patience patience;
    UsualLatency usual;
  };
  struct Trip {
    double begun, work;
    size_t left;
    double took = kLife;
  };
  struct Sent;
  struct Part {
    Trip* round;
    View* view;
    size_t set;
    std::vector<size_t> tried;
    std::vector<Sent*> frames;
    bool covered = false;
  };
  struct Sent {
    Part* part;
    size_t copy;
    double at, patience;
    bool hedge;
    double arrived = 0, ends = 0;
    bool unwanted = false, dropped = false;
  };
  struct Copy {
    std::deque<Sent*> held;
    double work = 0, passes = 0, stolen = 0, deaf_until = 0;
  };

  static double Uniform(std::mt19937_64& random) { return std::uniform_real_distribution()(random); }
  void After(double ms, std::function<void()> what) { events_.emplace(now_ + ms, std::move(what)); }
  double IntoTrouble() const { return now_ < kBegin + 500 ? 1e9 : std::fmod(now_ - kBegin - 500, 2000); }

  // A packet waits while the core that carries a replica's network is stolen.
  double Transit(const Copy& copy) {
    const double all = fleet_.trouble == Trouble::kNetwork ? 30 - IntoTrouble() : 0;
    return std::max({0., all, copy.deaf_until - now_}) + std::lognormal_distribution(-0.15, 0.7)(random_);
  }

  void Begin(size_t gateway) {
    const double gap = fleet_.gap * (0.5 + Uniform(random_));
    const double work =
        fleet_.load * 0.88 * gap * static_cast<double>(fleet_.copies) / static_cast<double>(fleet_.gateways);
    Trip& round = rounds_.emplace_back(now_, work, fleet_.sets);
    for (size_t set = 0; set < fleet_.sets; ++set) {
      Part& part = parts_.emplace_back(&round, &views_[(gateway * fleet_.sets) + set], set);
      const size_t copy = Choose(part);
      Earn(*part.view, copy, kEarned);
      Send(part, copy);
    }
    After(gap, [=, this] { Begin(gateway); });
  }

  static double& Budget(View& view, size_t copy) { return view.budgets[kBySet ? 0 : copy]; }
  static void Earn(View& view, size_t copy, double hedges) {
    Budget(view, copy) = std::clamp(Budget(view, copy) + hedges, 0., kSaved);
  }
  static double Wait(const View& view) {
    return kPatienceTimes * std::lerp(Ms(*view.patience), Ms(view.patience.BeforeHedge()), kQueuedTimes);
  }

  size_t Choose(const Part& part) const {
    std::vector<size_t> allowed;
    std::vector<Duration> arrears;
    for (size_t copy = 0; copy < fleet_.copies; ++copy) {
      if (std::ranges::count(part.tried, copy) > 0) continue;
      allowed.push_back(copy);
      arrears.push_back(part.view->links[copy].Lag(AtMs(now_)) - Of(Wait(*part.view)));
    }
    std::vector<PeerShare*> fit;
    for (const size_t i : NotMostBehind(arrears)) fit.push_back(&part.view->links[allowed[i]]);
    const PeerShare* const chosen =
        kToQuickest && !part.tried.empty()
            ? std::ranges::min(fit, {}, [this](const PeerShare* link) { return link->Slowness(AtMs(now_)); })
            : fit[PeerShare::Next(fit, AtMs(now_))];
    return chosen - part.view->links.data();
  }

  void Send(Part& part, size_t number) {
    Sent& frame = frames_.emplace_back(&part, number, now_, Wait(*part.view), !part.tried.empty());
    part.tried.push_back(number);
    part.frames.push_back(&frame);
    part.view->built.Sent();
    part.view->links[number].Owe(AtMs(now_));
    Copy& copy = copies_[(part.set * fleet_.copies) + number];
    After(Transit(copy), [&, this] {
      if (frame.hedge && !copy.held.empty() && now_ - copy.held[0]->arrived > kDeclinesAt * frame.patience)
        return After(Transit(copy),
                     [&, this] { part.view->links[frame.copy].Settle(AtMs(frame.at), AtMs(now_)); });
      frame.arrived = now_, frame.ends = copy.passes + 1;
      copy.held.push_back(&frame);
      copy.work += part.round->work;
    });
    After(frame.patience, [&, this] { Hedge(frame); });
  }

  void Hedge(Sent& frame) {
    Part& part = *frame.part;
    if (part.covered || part.tried.size() == fleet_.copies || now_ > part.round->begun + kLife) return;
    const size_t copy = Choose(part);
    const PeerShare& link = part.view->links[copy];
    const bool queues = link.owed() > 1 && link.Lag(AtMs(now_)) > *part.view->patience;
    const bool allowed = kAsBuilt ? part.view->built.Allows() : Budget(*part.view, copy) >= 1;
    if (queues || (!allowed && now_ - frame.at < kLostAfter * frame.patience))
      return After(2, [&, this] { Hedge(frame); });
    Earn(*part.view, copy, -1);
    part.view->built.Spend();
    Send(part, copy);
  }

  void Serve(size_t number, int step) {
    Copy& copy = copies_[number];
    if ((step + (number * 7919)) % 50'000 == 0 || step == 0)
      copy.stolen = 0.47 * std::pow(Uniform(weather_), 3);
    if (Uniform(weather_) < kStep / 3 * copy.stolen)
      copy.deaf_until = std::max(copy.deaf_until, now_ + std::exponential_distribution(1. / 3)(weather_));
    const size_t turn = number + static_cast<size_t>(now_ / 2000);
    if (fleet_.trouble == Trouble::kSome && IntoTrouble() < 100 && turn % 4 == 0) return;
    const double speed =
        (1 - copy.stolen) * (fleet_.trouble == Trouble::kLoaders && IntoTrouble() < 300 ? 0.75 : 1);
    copy.passes += kStep * speed / (fleet_.pass + copy.work);
    std::erase_if(copy.held, [&, this](Sent* frame) {
      const bool done = frame->ends <= copy.passes;
      if (!done && now_ < frame->part->round->begun + kLife && !frame->unwanted) return false;
      frame->dropped = !done;
      copy.work -= frame->part->round->work;
      After(Transit(copy) + (Uniform(random_) < 0.01 ? 100 : 0),
            [=, this, held = now_ - frame->arrived] { Receive(*frame, held); });
      return true;
    });
  }

  void Receive(const Sent& frame, double held) {
    Part& part = *frame.part;
    View& view = *part.view;
    // One that was dropped took at least so long, which says something only if that is late.
    if (frame.dropped && now_ - frame.at < frame.patience) {
      view.built.Failed();
      return view.links[frame.copy].Settle(AtMs(frame.at), AtMs(now_));
    }
    view.patience.Observe(Of(now_ - frame.at), Of(0.8 * std::max(0., held - 6)));
    view.usual.Observe(Of(now_ - frame.at));
    view.links[frame.copy].Answered(AtMs(frame.at), AtMs(now_), *view.usual);
    Earn(view, frame.copy, now_ - frame.at < frame.patience ? kEarnedInTime : -kLostIfLate);
    view.built.Replied(now_ - frame.at < frame.patience);
    if (std::exchange(part.covered, true)) return;
    for (Sent* other : part.frames) {
      if (kCancels && other != &frame)
        After(Transit(copies_[(part.set * fleet_.copies) + other->copy]),
              [other] { other->unwanted = true; });
    }
    if (frame.hedge) Earn(view, frame.copy, kRefund);
    if (--part.round->left == 0) part.round->took = now_ - part.round->begun;
  }

  const Fleet fleet_;
  std::mt19937_64 random_, weather_;
  std::vector<Copy> copies_;
  std::vector<View> views_;
  std::deque<Trip> rounds_;
  std::deque<Part> parts_;
  std::deque<Sent> frames_;
  std::multimap<double, std::function<void()>> events_;
  double now_ = 0;
};

constexpr Fleet kFleets[] = {{"2x16 60%", 28, 2, 16, 3.3, 1.5, 0.6, Trouble::kNone},
                             {"2x16 72%", 28, 2, 16, 3.3, 1, 0.72, Trouble::kNone},
                             {"network", 28, 2, 16, 3.3, 1.5, 0.6, Trouble::kNetwork},
                             {"some stop", 28, 2, 16, 3.3, 1.5, 0.6, Trouble::kSome},
                             {"loaders", 28, 2, 16, 3.3, 1.5, 0.6, Trouble::kLoaders},
                             {"16x3 35%", 10, 16, 3, 2.8, 2.4, 0.35, Trouble::kNone},
                             {"16x12 35%", 56, 16, 12, 3.9, 2.4, 0.35, Trouble::kNone},
                             {"16x12 network", 56, 16, 12, 3.9, 2.4, 0.35, Trouble::kNetwork},
                             {"16x12 some stop", 56, 16, 12, 3.9, 2.4, 0.35, Trouble::kSome},
                             {"16x12 loaders", 56, 16, 12, 3.9, 2.4, 0.35, Trouble::kLoaders},
                             {"1x6 72%", 3, 1, 6, 1.5, 3, 0.72, Trouble::kNone}};

}  // namespace
}  // namespace genpin

// For each fleet: p50 and p99 of a round, the percentage over 33 ms, and hedges for 100 first frames.
int main(int count, char** words) {
  constexpr int kSeeds = 3;
  std::printf("%-52s", count > 1 ? words[1] : "");
  for (const genpin::Fleet& fleet : genpin::kFleets) {
    genpin::Played played;
    for (int seed = 1; seed <= kSeeds; ++seed)
      played.hedged += genpin::Storms(fleet, seed).Run(played.latencies) / kSeeds;
    std::ranges::sort(played.latencies);
    std::printf("|%3.0f %3.0f %5.2f %3.0f", played.Quantile(0.5), played.Quantile(0.99),
                100 * played.ShareOver(33), 100 * played.hedged);
  }
  std::puts("");
}
