// Ways to choose a peer, in the simulation of base/test_peers.h. See journal/choosing-by-latency.md.
// Prints p99 and p99.8 in ms, as means of the seeds. With an argument, it leaves the rivals out.
#include <cmath>
#include <cstdio>
#include <string>

#include "base/test_peers.h"

namespace genpin {
namespace {

double Ms(Duration time) { return static_cast<double>(time.count()) / 1e6; }

enum class Rule : uint8_t { kTurns, kLeastOwed, kPeakOfTwo, kHotAndCold, kEarlier };

template <Rule kRule>
class Rival {
 public:
  Rival(size_t peers, std::mt19937_64& random) : random_(random()) {
    while (peers_.size() < peers) peers_.push_back({.turn = std::uniform_real_distribution()(random)});
  }

  size_t Send(std::vector<size_t> allowed, Instant now) {
    std::ranges::shuffle(allowed, random_);
    const size_t peer = Choose(allowed, now);
    peers_[peer].owed.push_back(now);
    ++peers_[peer].held;
    return peer;
  }

  void Answered(size_t number, Instant sent, Instant now, double held) {
    Peer& peer = peers_[number];
    const double took = Ms(now - sent);
    while (!peer.owed.empty() && peer.owed.front() <= sent) peer.owed.pop_front();
    quartile_ += quartile_ / 256 * (took > quartile_ ? 3 : -1);
    peer.slowness += (std::log(std::clamp(2 * took / Patience(), 0.5, 4.)) - peer.slowness) / 16;
    peer.peak = std::max(took, std::lerp(took, peer.peak, std::exp(-Ms(now - peer.heard) / 200)));
    peer.heard = now, peer.last = took, peer.held = held;
  }

 private:
  struct Peer {
    std::deque<Instant> owed;
    double turn = 0, slowness = 0, peak = 1, last = 0, held = 0;
    Instant heard;
  };

  double Patience() const { return (quartile_ * 1.2) + 0.5; }
  double Owed(size_t peer) const { return static_cast<double>(peers_[peer].owed.size()); }

  size_t InTurn(const std::vector<size_t>& allowed, const auto& weight) {
    double total = 0;
    for (const size_t peer : allowed) total += weight(peer);
    for (const size_t peer : allowed) peers_[peer].turn += weight(peer) / total;
    const size_t next = std::ranges::max(allowed, {}, [&](size_t peer) { return peers_[peer].turn; });
    peers_[next].turn -= 1;
    return next;
  }

  size_t Choose(std::vector<size_t>& allowed, Instant now) {
    switch (kRule) {
      case Rule::kTurns:
        return InTurn(allowed, [](size_t) { return 1.; });
      case Rule::kLeastOwed:
        return std::ranges::min(allowed, {}, [&](size_t peer) { return Owed(peer); });
      case Rule::kPeakOfTwo:  // as in Finagle
        allowed.resize(std::min<size_t>(2, allowed.size()));
        return std::ranges::min(allowed, {}, [&](size_t peer) {
          return peers_[peer].peak * std::exp(-Ms(now - peers_[peer].heard) / 200) * (1 + Owed(peer));
        });
      case Rule::kHotAndCold: {  // Prequal's rule, on what replies tell and with no probes
        std::ranges::stable_sort(allowed, {}, [&](size_t peer) { return peers_[peer].held; });
        allowed.resize(std::max<size_t>(1, allowed.size() * 3 / 4));
        return std::ranges::min(allowed, {}, [&](size_t peer) {
          return peers_[peer].last * std::exp(-Ms(now - peers_[peer].heard) / 200);
        });
      }
      case Rule::kEarlier:
        break;
    }
    for (; aged_ < now; aged_ += std::chrono::milliseconds(100)) {
      for (Peer& peer : peers_) peer.slowness *= 0.98;
    }
    const auto lag = [&](size_t peer) { return Owed(peer) == 0 ? 0 : Ms(now - peers_[peer].owed.front()); };
    std::ranges::sort(allowed, {}, lag);
    for (size_t most = std::max<size_t>(1, allowed.size() / 3);
         most > 0 && allowed.size() > 1 && lag(allowed.back()) > Patience(); --most)
      allowed.pop_back();
    return InTurn(allowed, [&](size_t peer) {
      return std::exp(-4 * std::max(0., peers_[peer].slowness)) / (1 + Owed(peer));
    });
  }

  std::mt19937_64 random_;
  std::vector<Peer> peers_;
  double quartile_ = 3;
  Instant aged_;
};

std::vector<double> Uneven(size_t peers) {
  std::vector<double> speeds(peers);
  for (size_t i = 0; i < peers; ++i)
    speeds[i] = 1.4 * std::pow(0.5, static_cast<double>(i) / static_cast<double>(peers - 1));
  return speeds;
}

std::vector<std::pair<const char*, Scene>> Scenes() {
  const auto tenth = [](double ms) { return ms < 2000 || std::fmod(ms, 100) >= 90 ? 1. : 0.; };
  const auto paused = [](double ms) { return ms < 2000 ? 1. : 0.; };
  const auto third = [](double ms) { return ms < 2000 ? 1 : 1. / 3; };
  const auto fleet = [](size_t peers, size_t senders, double load) {
    return Scene{.speeds = Uneven(peers), .senders = senders, .load = load, .stolen = 0.3, .held_up = 0.01};
  };
  const std::vector<double> six(6, 1);
  return {{"16x32 50%", fleet(16, 32, 0.5)},
          {"16x32 70%", fleet(16, 32, 0.7)},
          {"8x8 60%", fleet(8, 8, 0.6)},
          {"3x16 50%", fleet(3, 16, 0.5)},
          {"3x1 50%", fleet(3, 1, 0.5)},
          {"even 70%", {.speeds = six, .senders = 3, .load = 0.7, .held_up = 0.01}},
          {"tenth", {.speeds = six, .senders = 3, .load = 0.66, .health = tenth}},
          {"paused", {.speeds = six, .senders = 3, .load = 0.66, .health = paused}},
          {"third", {.speeds = six, .senders = 3, .load = 0.66, .health = third}},
          {"unhedged", {.speeds = {1, 1, 1}, .load = 0.5, .hedges = false, .health = tenth}}};
}

template <typename Choice>
void Row(const char* name) {
  constexpr int kSeeds = 6;
  std::printf("%-22s", name);
  for (auto [label, scene] : Scenes()) {
    scene.all_knowing = std::string(name).starts_with("all");
    double p99 = 0;
    double p998 = 0;
    for (scene.seed = 101; scene.seed < 101 + kSeeds; ++scene.seed) {
      const Played played = Play<Choice>(scene).Run();
      p99 += played.Quantile(0.99) / kSeeds, p998 += played.Quantile(0.998) / kSeeds;
    }
    std::printf("|%5.1f %5.1f", p99, p998);
  }
  std::puts("");
}

}  // namespace
}  // namespace genpin

int main(int count, char** words) {
  using genpin::Rival, genpin::Row, genpin::Rule;
  if (count > 1) return Row<genpin::ByShare>(words[1]), 0;
  std::printf("%-22s", "");
  for (const auto& [label, scene] : genpin::Scenes()) std::printf("|%11s", label);
  std::puts("");
  Row<Rival<Rule::kTurns>>("turns");
  Row<Rival<Rule::kLeastOwed>>("least owed");
  Row<Rival<Rule::kPeakOfTwo>>("peak, of two");
  Row<Rival<Rule::kHotAndCold>>("hot and cold");
  Row<Rival<Rule::kEarlier>>("0.5.0");
  Row<genpin::ByShare>("shares");
  Row<genpin::ByShare>("all-knowing");
}
