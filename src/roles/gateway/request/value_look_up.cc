#include "roles/gateway/request/value_look_up.h"

#include <atomic>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "roles/gateway/generation.h"
#include "roles/gateway/request/answer_values.h"
#include "roles/gateway/request/item_look_up.h"
#include "roles/gateway/request/pinning.h"

namespace genpin {
namespace {

// What a gRPC client takes unless it is told otherwise, less room for the small fields.
constexpr size_t kMostResponseBytes = (4 << 20) - (32 << 10);

// For each id of the answers, the number of the reply that had it.
class Senders {
 public:
  // Of an item of a source that an earlier round has settled.
  static constexpr uint32_t kUnknown = UINT32_MAX;

  Senders(std::span<const AwaitingValues> requests, const RoundResult& searched) {
    size_t items = 0;
    for (const AwaitingValues& request : requests) items += request.answer.view().item_ids.size();
    senders_.reserve(items);
    for (const AwaitingValues& request : requests) {
      for (const int64_t id : request.answer.view().item_ids) senders_.emplace(id, kUnknown);
    }
    std::vector<Hit> hits;
    for (uint32_t reply = 0; reply < searched.answers.size(); ++reply, hits.clear()) {
      for (std::string_view bytes = searched.answers[reply].hits; !bytes.empty();) ConsumeHits(bytes, hits);
      for (const Hit& hit : hits) {
        if (const auto known = senders_.find(hit.id); known != senders_.end()) known->second = reply;
      }
    }
  }

  uint32_t Of(int64_t id) const { return senders_.at(id); }

 private:
  absl::flat_hash_map<int64_t, uint32_t> senders_;
};

// Its rounds end on network threads, and the last hands it to a worker.
class ValueLookUp : public std::enable_shared_from_this<ValueLookUp> {
 public:
  using GoOn = std::function<void(AwaitingValues&, Outcomes&)>;

  ValueLookUp(const RequestPath& path, Pin pin, uint64_t position, std::vector<AwaitingValues> requests,
              GoOn go_on)
      : path_(path),
        pin_(std::move(pin)),
        position_(std::max(position, pin_.item_position)),
        requests_(std::move(requests)),
        go_on_(std::move(go_on)) {}

  void Start(const RoundResult& searched) {
    const Schema& schema = GatewayGeneration::Of(pin_).searcher->schema();
    for (const RoundResult::Answered& answered : searched.answers)
      questions_.push_back({.shards = answered.shards, .parts = std::vector<Part>(requests_.size())});
    const Senders senders(requests_, searched);
    for (size_t request = 0; request < requests_.size(); ++request) {
      const std::span ids = requests_[request].answer.view().item_ids;
      values_.push_back(std::make_shared<AnswerValues>(
          schema, ReturnedAttributes(*requests_[request].ticket.request, schema).value(), ids.size()));
      for (uint32_t place = 0; place < ids.size(); ++place) {
        const uint32_t sender = senders.Of(ids[place]);
        const std::span all(questions_);
        for (Question& question : sender == Senders::kUnknown ? all : all.subspan(sender, 1)) {
          question.parts[request].wanted.ids.push_back(ids[place]);
          question.parts[request].places.push_back(place);
        }
      }
    }
    Ask();
  }

 private:
  struct Part {
    bool empty() const { return wanted.ids.empty() && wanted.texts.empty(); }

    ValuesWanted wanted;
    std::vector<uint32_t> places;  // of its ids, in the answer
  };
  // To the shards of one reply of the search.
  struct Question {
    std::vector<uint32_t> shards;
    std::vector<Part> parts;  // by request
    RoundResult result;
  };

  void Ask() {
    awaited_ = 1;
    for (Question& question : questions_) {
      question.result = {};
      if (std::ranges::all_of(question.parts, &Part::empty)) continue;
      Round round = RoundFor(question);
      round.done = [self = shared_from_this(), &question](RoundResult result) {
        question.result = std::move(result);
        self->CountDown();
      };
      ++awaited_;
      path_.scatter.Submit(std::move(round));
    }
    CountDown();
  }

  void CountDown() {
    if (--awaited_ == 0)
      path_.workers.PostShort(path_.priority, [self = shared_from_this()] { self->Finish(); });
  }

  Round RoundFor(Question& question) const {
    std::string bytes;
    Instant earliest = Instant::max();
    Instant latest = Instant::min();
    for (size_t request = 0; request < requests_.size(); ++request) {
      Part& part = question.parts[request];
      if (part.empty()) continue;
      part.wanted.attributes = values_[request]->attributes();
      part.wanted.AppendTo(bytes);
      earliest = std::min(earliest, requests_[request].ticket.deadline);
      latest = std::max(latest, requests_[request].ticket.deadline);
    }
    SectionsBuilder sections;
    sections.AddEntry(SectionId::kLookUp, {0, ""});
    sections.AddEntry(SectionId::kValuesWanted, {0, bytes});
    Round round = RoundToLookUp(pin_, std::move(sections).Build(), position_);
    for (uint32_t shard = 0; shard < round.shards; ++shard) {
      if (std::ranges::count(question.shards, shard) == 0) round.skipped.push_back(shard);
    }
    round.priority = path_.priority;
    round.give_up = GiveUpTime(round.planned, earliest);
    round.deadline = latest;
    return round;
  }

  // Returns whether all of its shards have answered all of it.
  bool Read(const Question& question) {
    size_t covered = 0;
    for (const RoundResult::Answered& answered : question.result.answers) {
      const std::vector<QueryEntry> entries = answered.sections.Entries(SectionId::kValues);
      std::string_view bytes = entries.empty() ? "" : entries.front().bytes;
      for (size_t request = 0; request < requests_.size(); ++request) {
        const Part& part = question.parts[request];
        if (part.empty()) continue;
        std::optional<FoundValues> found = FoundValues::Consume(bytes, part.wanted);
        if (!found) return false;
        values_[request]->Add(part.places, *std::move(found));
      }
      covered += answered.shards.size();
    }
    return covered == question.shards.size() || std::ranges::all_of(question.parts, &Part::empty);
  }

  // What the rounds say together.
  struct Summary {
    bool whole = true;
    bool overdue = false;
    bool behind = false;
    uint64_t floor = 0;
  };
  Summary ReadAll() {
    Summary all;
    for (Question& question : questions_) {
      const RoundResult& result = question.result;
      all.whole &= Read(question);
      all.overdue |= result.end == RoundResult::End::kOverdue;
      all.behind |= result.end == RoundResult::End::kBehind || result.behind;
      all.floor = std::max(all.floor, result.floor);
      question.parts.assign(requests_.size(), {});
    }
    return all;
  }

  void Finish() {
    const Summary all = ReadAll();
    if (all.floor != 0) path_.node.HintFloor(all.floor);
    Tickets unfinished;
    {
      Outcomes outcomes(path_.intake, path_.metrics);
      for (size_t request = 0; request < requests_.size(); ++request) {
        Ticket& ticket = requests_[request].ticket;
        if (ticket.call == nullptr || Settle(request, all.whole, outcomes)) continue;
        if (all.behind && all.floor == 0) {
          outcomes.Refuse(ticket, BehindAttributes(position_));
        } else {
          unfinished.push_back(std::move(ticket));
        }
      }
    }
    // A shard was lost since the search, or another copy does not yet have an added item, or no longer.
    if (!unfinished.empty())
      all.overdue ? Shed(path_, std::move(unfinished)) : StartSoon(path_, std::move(unfinished), all.floor);
    asked_for_texts_ = true;
    if (std::ranges::any_of(requests_, [](const AwaitingValues& one) { return one.ticket.call != nullptr; }))
      Ask();
  }

  // Answers or refuses the request, or has the next Ask seek its texts. False if it can do none of those.
  bool Settle(size_t request, bool whole, Outcomes& outcomes) {
    Ticket& ticket = requests_[request].ticket;
    const AnswerValues& values = *values_[request];
    const std::span ids = requests_[request].answer.view().item_ids;
    absl::Status why = WhyTooLate(ticket.deadline, BootClock::now());
    if (why.ok() && values.too_large()) why = TooLarge();
    if (why.ok() && values.lacks_items()) return false;
    // An earlier release wrote only their hashes. Other items, on any shard, may have the same strings.
    if (const std::vector<Value> lacked = why.ok() ? values.LackedTexts() : std::vector<Value>();
        !lacked.empty()) {
      if (!asked_for_texts_) {
        for (Question& question : questions_) question.parts[request].wanted.texts = lacked;
        return true;
      }
      if (!whole) return false;
      why = values.WhyTextsLack(ids);
    }
    if (why.ok() && OtherBytes(*ticket.request, ids.size()) + values.MostBytes() > kMostResponseBytes)
      why = TooLarge();
    if (why.ok()) {
      ticket.values = values_[request];
      go_on_(requests_[request], outcomes);
    } else {
      outcomes.Refuse(ticket, why);
    }
    return true;
  }

  // Of a response, beside its attributes.
  size_t OtherBytes(const v1::CandidatesRequest& request, size_t items) const {
    constexpr size_t kOfAnItem = sizeof(int64_t) + sizeof(float) + 2;
    const size_t vectors =
        (request.return_item_vectors() ? items : 0) + (request.return_user_vector() ? kMaxRequestVectors : 0);
    return (items * kOfAnItem) + (vectors * GatewayGeneration::Of(pin_).searcher->dim() * sizeof(float));
  }

  static absl::Status TooLarge() {
    return absl::InvalidArgumentError(
        "return_attributes: with their values the response would be over 4 MiB; ask for fewer attributes or "
        "items");
  }

  const RequestPath& path_;
  const Pin pin_;
  const uint64_t position_;
  std::vector<AwaitingValues> requests_;
  const GoOn go_on_;
  std::vector<std::shared_ptr<AnswerValues>> values_;  // by request
  std::vector<Question> questions_;
  std::atomic<size_t> awaited_ = 0;
  bool asked_for_texts_ = false;
};

}  // namespace

void LookUpValues(const RequestPath& path, const Pin& pin, const RoundResult& searched, uint64_t position,
                  std::vector<AwaitingValues> requests,
                  std::function<void(AwaitingValues&, Outcomes&)> go_on) {
  std::make_shared<ValueLookUp>(path, pin, position, std::move(requests), std::move(go_on))->Start(searched);
}

}  // namespace genpin
