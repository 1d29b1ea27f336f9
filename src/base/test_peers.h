// A seeded simulation of senders that share their work among peers. A peer serves as a replica does: all that
// it holds go round together, and a pass takes longer the more they are.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <numeric>
#include <random>
#include <vector>

#include "base/peer_share.h"

namespace genpin {

// All times are in ms.
struct Scene {
  std::vector<double> speeds;  // of the peers
  size_t senders = 1;
  double gap = 1.2;    // between one sender's pieces
  double load = 0.6;   // as a share of what all peers can do, less the stolen time
  double pass = 3;     // at speed 1, however little it carries
  double stolen = 0;   // Each peer loses up to this share of its time in bursts, drawn anew every 2 s.
  double held_up = 0;  // the share of the replies that are 100 ms late
  bool hedges = true;  // after twice the usual latency, for up to a tenth of the pieces
  std::function<double(double ms)> health = [](double) { return 1; };  // a factor on the first peer's speed
  double from = 2000, until = 12'000;                                  // what is sent in this time counts
  bool all_knowing = false;  // No choice is left: each piece goes where a pass is shortest just now.
  uint64_t seed = 1;
};

struct Played {
  double Quantile(double share) const {
    return latencies[static_cast<size_t>(share * static_cast<double>(latencies.size() - 1))];
  }
  double ShareOver(double ms) const {
    return static_cast<double>(latencies.end() - std::ranges::upper_bound(latencies, ms)) /
           static_cast<double>(latencies.size());
  }

  std::vector<double> latencies;  // ascending, until each piece's first reply
  std::vector<double> shares;     // of the first tries, by peer
  std::vector<double> medians;    // of each peer's own latency
  double hedged = 0;              // a share of the pieces
};

inline Instant AtMs(double ms) { return Instant(Duration(static_cast<int64_t>(ms * 1e6))); }

// One sender's choice. Its rivals in experiments/choice have the same members.
class ByShare {
 public:
  ByShare(size_t peers, std::mt19937_64& random) {
    while (peers_.size() < peers) peers_.emplace_back(std::uniform_real_distribution()(random));
  }
  size_t Send(const std::vector<size_t>& allowed, Instant now) {
    std::vector<Duration> arrears(allowed.size());
    std::ranges::transform(allowed, arrears.begin(),
                           [&](size_t peer) { return peers_[peer].Lag(now) - (2 * *usual_); });
    const auto fit = NotMostBehind(arrears);
    std::vector<PeerShare*> accounts(fit.size());
    std::ranges::transform(fit, accounts.begin(), [&](size_t i) { return &peers_[allowed[i]]; });
    const size_t peer = allowed[fit[PeerShare::Next(accounts, now)]];
    peers_[peer].Owe(now);
    return peer;
  }
  void Answered(size_t peer, Instant sent, Instant now, double /*held by the peer*/) {
    peers_[peer].Answered(sent, now, *usual_);
    usual_.Observe(now - sent);
  }

 private:
  std::vector<PeerShare> peers_;
  UsualLatency usual_;
};

template <typename Choice = ByShare>
class Play {
 public:
  explicit Play(Scene scene) : scene_(std::move(scene)), random_(scene_.seed), peers_(scene_.speeds.size()) {
    const double speed = std::reduce(scene_.speeds.begin(), scene_.speeds.end()) * (1 - (scene_.stolen / 2));
    mean_work_ = scene_.load * speed * scene_.gap / static_cast<double>(scene_.senders);
    while (senders_.size() < scene_.senders) {
      Sender& sender = senders_.emplace_back(Choice(peers_.size(), random_));
      events_.emplace(Uniform() * scene_.gap, [this, &sender] { Begin(sender); });
    }
  }

  Played Run() {
    for (int step = 0; now_ < scene_.until + kLife; now_ = ++step * kStep) {
      for (Peer& peer : peers_) {
        if (step % 20'000 == 0) peer.stolen = Uniform() * scene_.stolen;
        Serve(peer);
      }
      const double end = now_ + kStep;
      while (!events_.empty() && events_.begin()->first < end) {
        const auto event = events_.extract(events_.begin());
        now_ = event.key();
        event.mapped()();
      }
    }
    return Sum();
  }

 private:
  static constexpr double kStep = 0.1, kBurst = 4, kLife = 500;

  struct Sender {
    Choice choice;
    UsualLatency usual;
    double hedges = 0;
  };
  struct Piece {
    Sender* sender;
    double begun, work, took = kLife;
    std::vector<size_t> tried;
  };
  struct Held {
    Piece* piece;
    double sent, ends;  // The latter is in passes.
  };
  struct Peer {
    std::deque<Held> held;
    double work = 0, passes = 0, stolen = 0;
    bool robbed = false;
    std::vector<double> latencies;
  };

  double Uniform() { return std::uniform_real_distribution()(random_); }
  double Transit() { return 0.5 + std::exponential_distribution(4.)(random_); }
  double Pass(size_t peer) const {
    return (scene_.pass + peers_[peer].work) / scene_.speeds[peer] / (1 - peers_[peer].stolen);
  }
  bool Counts(const Piece& piece) const { return piece.begun >= scene_.from && piece.begun < scene_.until; }

  void Begin(Sender& sender) {
    sender.hedges = std::min(20., sender.hedges + 0.1);
    Send(pieces_.emplace_back(&sender, now_, mean_work_ * (0.4 + (1.2 * Uniform()))));
    events_.emplace(now_ + (scene_.gap * (0.5 + Uniform())), [this, &sender] { Begin(sender); });
  }

  void Send(Piece& piece) {
    std::vector<size_t> allowed;
    for (size_t peer = 0; peer < peers_.size(); ++peer) {
      if (std::ranges::count(piece.tried, peer) == 0) allowed.push_back(peer);
    }
    if (scene_.all_knowing)
      allowed = {std::ranges::min(allowed, {}, [this](size_t peer) { return Pass(peer); })};
    Peer& peer = peers_[piece.tried.emplace_back(piece.sender->choice.Send(allowed, AtMs(now_)))];
    events_.emplace(now_ + Transit(), [&peer, &piece, sent = now_] {
      peer.held.push_back({&piece, sent, peer.passes + 1});
      peer.work += piece.work;
    });
    if (!scene_.hedges || piece.tried.size() == std::min<size_t>(3, peers_.size())) return;
    events_.emplace(now_ + (2e-6 * static_cast<double>((*piece.sender->usual).count())), [this, &piece] {
      if (piece.took == kLife && piece.sender->hedges >= 1) --piece.sender->hedges, Send(piece);
    });
  }

  void Serve(Peer& peer) {
    const size_t number = &peer - peers_.data();
    if (Uniform() < kStep / kBurst * (peer.robbed ? 1 : peer.stolen / (1 - peer.stolen)))
      peer.robbed = !peer.robbed;
    const double speed = peer.robbed ? 0 : scene_.speeds[number] * (number == 0 ? scene_.health(now_) : 1);
    if (speed == 0) return;
    peer.passes += kStep * speed / (scene_.pass + peer.work);
    while (!peer.held.empty() && (peer.held[0].ends <= peer.passes || peer.held[0].sent + kLife < now_)) {
      const Held held = peer.held.front();
      peer.held.pop_front();
      peer.work -= held.piece->work;
      events_.emplace(
          now_ + Transit() + (Uniform() < scene_.held_up ? 100 : 0),
          [=, this, left = static_cast<double>(peer.held.size())] { Receive(number, held, left); });
    }
  }

  void Receive(size_t peer, const Held& held, double left) {
    Piece& piece = *held.piece;
    piece.sender->choice.Answered(peer, AtMs(held.sent), AtMs(now_), left);
    piece.sender->usual.Observe(AtMs(now_) - AtMs(held.sent));
    piece.took = std::min(piece.took, now_ - piece.begun);
    if (Counts(piece)) peers_[peer].latencies.push_back(now_ - held.sent);
  }

  Played Sum() {
    Played played{.shares = std::vector<double>(peers_.size())};
    std::erase_if(pieces_, [this](const Piece& piece) { return !Counts(piece); });
    const double each = 1 / static_cast<double>(pieces_.size());
    for (const Piece& piece : pieces_) {
      played.latencies.push_back(piece.took);
      played.shares[piece.tried[0]] += each;
      played.hedged += piece.tried.size() > 1 ? each : 0;
    }
    std::ranges::sort(played.latencies);
    for (Peer& peer : peers_) {
      std::ranges::sort(peer.latencies);
      played.medians.push_back(peer.latencies.empty() ? 0 : peer.latencies[peer.latencies.size() / 2]);
    }
    return played;
  }

  const Scene scene_;
  std::mt19937_64 random_;
  std::vector<Peer> peers_;
  std::deque<Sender> senders_;
  std::deque<Piece> pieces_;
  std::multimap<double, std::function<void()>> events_;
  double mean_work_ = 0, now_ = 0;
};

}  // namespace genpin
