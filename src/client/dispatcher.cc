#include "client/dispatcher.h"

#include <algorithm>
#include <cmath>
#include <exception>

#include "absl/strings/str_cat.h"
#include "absl/time/clock.h"
#include "base/pause.h"
#include "base/status.h"
#include "base/text.h"

namespace genpin {
namespace {

using std::chrono::milliseconds;

// The longest life of a request, which the acknowledgement of a cutover waits out.
constexpr milliseconds kLongestTimeout(1000);
constexpr size_t kMaxAttempts = 3;
constexpr std::chrono::seconds kLookUpInterval(5);
constexpr milliseconds kLookUpIntervalAfterFailure(250);
constexpr milliseconds kNamesTick(50);
constexpr size_t kMaxFlights = 250'000;
// A message over gRPC's 4 MiB would end the stream for the other requests too.
constexpr size_t kMaxRequestBytes = 4'000'000;

Instant DeadlineOf(const v1::CandidatesRequest& request, Instant now) {
  const milliseconds timeout(request.timeout_ms());
  return now + (timeout.count() == 0 ? kLongestTimeout : std::min(timeout, kLongestTimeout));
}

// A gateway cannot read a message with such a string, and would end the stream for the other requests too.
bool HasBrokenText(const google::protobuf::Message& message) {
  using Field = google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& of = *message.GetReflection();
  std::vector<const Field*> fields;
  of.ListFields(message, &fields);
  for (const Field* field : fields) {
    if (field->type() != Field::TYPE_STRING && field->type() != Field::TYPE_MESSAGE) continue;
    const bool list = field->is_repeated();
    for (int i = 0; i < (list ? of.FieldSize(message, field) : 1); ++i) {
      if (field->type() == Field::TYPE_STRING) {
        const std::string text =
            list ? of.GetRepeatedString(message, field, i) : of.GetString(message, field);
        if (ValidUtf8(text) != text) return true;
      } else if (HasBrokenText(list ? of.GetRepeatedMessage(message, field, i)
                                    : of.GetMessage(message, field))) {
        return true;
      }
    }
  }
  return false;
}

// A gateway before 0.8.0 drops `min_int` and `max_int` in silence. It goes by an equal double, and refuses
// NaN.
void GuardIntegerBounds(v1::CandidatesRequest& request) {
  const auto twin = [](int64_t whole) {
    const auto real = static_cast<double>(whole);
    return real == static_cast<long double>(whole) ? real : std::nan("");
  };
  // Every gateway that knows sources or branches knows these too.
  for (v1::Condition& condition : *request.mutable_filter()) {
    if (condition.has_min_int() && !condition.has_min()) condition.set_min(twin(condition.min_int()));
    if (condition.has_max_int() && !condition.has_max()) condition.set_max(twin(condition.max_int()));
  }
}

absl::Status Closed() { return absl::CancelledError("the client was closed"); }

}  // namespace

absl::StatusOr<std::unique_ptr<Client>> Dispatcher::Make(const std::vector<std::string>& addresses,
                                                         LinkMaker make_link) {
  if (addresses.empty()) return absl::InvalidArgumentError("a client needs at least one gateway");
  std::vector<HostPort> gateways;
  for (const std::string& address : addresses) {
    ASSIGN_OR_RETURN(gateways.emplace_back(), HostPort::Parse(address));
  }
  std::unique_ptr<Dispatcher> dispatcher(new Dispatcher(std::move(gateways), std::move(make_link)));
  try {
    dispatcher->Start();
  } catch (const std::exception& error) {
    return absl::UnavailableError(absl::StrCat("cannot start the client: ", error.what()));
  }
  return dispatcher;
}

Dispatcher::Dispatcher(std::vector<HostPort> names, LinkMaker make_link)
    : names_(std::move(names)), make_link_(std::move(make_link)) {}

void Dispatcher::Start() {
  // A name's reserve serves until the first look-up, and finds a new gateway when all that are known have
  // gone.
  for (size_t name = 0; name < names_.size(); ++name) {
    const bool is_address = names_[name].IsAddress();
    AddGateway(name, is_address ? names_[name].host : "",
               is_address ? Balancer::Kind::kAddress : Balancer::Kind::kReserve);
  }
  timer_ = std::thread(&Dispatcher::ExpireFlights, this);
  if (!std::ranges::all_of(names_, &HostPort::IsAddress)) {
    resolver_ = std::jthread(std::bind_front(&Dispatcher::FollowNames, this));
  }
}

size_t Dispatcher::AddGateway(size_t name, const std::string& address, Balancer::Kind kind) {
  std::shared_ptr<Link> link =
      make_link_({names_[name], address}, {.answered = std::bind_front(&Dispatcher::OnAnswer, this),
                                           .failed = std::bind_front(&Dispatcher::OnFailure, this)});
  const absl::MutexLock lock(mutex_);
  const size_t gateway = balancer_.Add(kind);
  gateways_.resize(std::max(gateways_.size(), gateway + 1));
  gateways_[gateway] = {name, std::move(link)};
  return gateway;
}

void Dispatcher::FollowNames(const std::stop_token& stop) {
  std::vector<ByAddress> known(names_.size());
  std::vector<std::optional<net::LookUp>> look_ups(names_.size());
  std::vector<size_t> leaving;
  Instant asked = Instant::min();
  do {
    const bool due = BootClock::now() >= asked + (failed_ ? kLookUpIntervalAfterFailure : kLookUpInterval);
    if (due) asked = BootClock::now(), failed_ = false;
    for (size_t name = 0; name < names_.size(); ++name) {
      std::optional<net::LookUp>& look_up = look_ups[name];
      if (due && !look_up && !names_[name].IsAddress()) look_up.emplace(names_[name].host);
      if (const auto found = look_up ? look_up->Result() : std::nullopt) {
        if (found->ok()) Follow(name, **found, known[name], leaving);
        look_up.reset();
      }
    }
    RemoveGateways(leaving);
  } while (Pause(stop, kNamesTick));
}

void Dispatcher::Follow(size_t name, const net::Addresses& addresses, ByAddress& known,
                        std::vector<size_t>& leaving) {
  std::erase_if(known, [&](const auto& entry) {
    const bool gone = std::ranges::count(addresses, entry.first) == 0;
    if (gone) leaving.push_back(entry.second);
    return gone;
  });
  for (const auto& address : addresses) {
    try {
      if (!known.contains(address))
        known.emplace(address, AddGateway(name, address.to_string(), Balancer::Kind::kBehindName));
    } catch (const std::exception&) {
      failed_ = true;  // There is no thread or descriptor to spare, so the next look-up tries again.
    }
  }
}

void Dispatcher::RemoveGateways(std::vector<size_t>& leaving) {
  std::vector<std::shared_ptr<Link>> unused;
  {
    const absl::MutexLock lock(mutex_);
    std::erase_if(leaving, [&](size_t gateway) {
      if (balancer_.Remove(gateway)) unused.push_back(std::move(gateways_[gateway].link));
      return gateways_[gateway].link == nullptr;
    });
  }
  for (const std::shared_ptr<Link>& link : unused) link->Close();
}

Dispatcher::~Dispatcher() {
  absl::flat_hash_map<uint64_t, Flight> abandoned;
  {
    const absl::MutexLock lock(mutex_);
    closing_ = true;
    abandoned.swap(flights_);
    deadlines_.clear();
    timer_wake_.Signal();
  }
  if (timer_.joinable()) timer_.join();
  resolver_ = {};
  for (const Gateway& gateway : gateways_) {
    if (gateway.link) gateway.link->Close();
  }
  for (const auto& [tag, flight] : abandoned) {
    flight.done({.status = Closed(), .gateway = flight.name, .received = absl::Now()});
  }
}

void Dispatcher::Send(std::vector<ClientQuery> queries) {
  const Instant now = BootClock::now();
  std::vector<Attempt> attempts;
  attempts.reserve(queries.size());
  for (ClientQuery& query : queries) {
    GuardIntegerBounds(query.request);
    attempts.push_back({.request = HasBrokenText(query.request)
                                       ? nullptr
                                       : std::make_shared<std::string>(query.request.SerializeAsString()),
                        .deadline = DeadlineOf(query.request, now)});
  }
  std::vector<std::pair<const ClientQuery*, absl::Status>> refused;
  Gateway chosen;
  Gateway probed;
  Attempt probe;
  {
    const absl::MutexLock lock(mutex_);
    const size_t gateway = balancer_.Choose({}, now);
    chosen = gateways_[gateway];
    for (size_t i = 0; i < queries.size(); ++i) {
      if (absl::Status room = CheckRoomFor(attempts[i]); !room.ok()) {
        refused.emplace_back(&queries[i], std::move(room));
        continue;
      }
      attempts[i - refused.size()] = Launch({std::move(attempts[i]), std::move(queries[i].done),
                                             queries[i].request.tag(), FieldsToConfirm(queries[i].request)},
                                            gateway, now);
    }
    attempts.resize(queries.size() - refused.size());
    if (const std::optional<size_t> failed = attempts.empty() ? std::nullopt : balancer_.ToProbe(now)) {
      probed = gateways_[*failed];
      probe = Launch({attempts.front(), [](const Outcome&) {}}, *failed, now);
    }
  }
  if (probed.link) probed.link->Send({std::move(probe)});
  if (!attempts.empty()) chosen.link->Send(std::move(attempts));
  for (const auto& [query, status] : refused) {
    query->done({.status = status, .gateway = chosen.name, .received = absl::Now()});
  }
}

absl::Status Dispatcher::CheckRoomFor(const Attempt& attempt) const {
  if (closing_) return Closed();
  if (attempt.request == nullptr) return absl::InvalidArgumentError("a string in the request is not UTF-8");
  if (attempt.request->size() > kMaxRequestBytes)
    return absl::InvalidArgumentError("the request is over 4 MB");
  if (flights_.size() >= kMaxFlights) return absl::ResourceExhaustedError("too many requests in flight");
  return absl::OkStatus();
}

Attempt Dispatcher::Launch(Flight flight, size_t gateway, Instant now) {
  const Instant deadline = flight.attempt.deadline;
  const uint64_t tag = flight.attempt.tag = ++last_tag_;
  flight.attempt.timeout_ms = std::chrono::ceil<milliseconds>(deadline - now).count();
  Attempt attempt = flight.attempt;
  flight.sent = now;
  flight.tried.push_back(gateway);
  flight.name = gateways_[gateway].name;
  flights_.emplace(tag, std::move(flight));
  deadlines_.emplace(deadline, tag);
  balancer_.Sent(gateway, now);
  if (deadline < timer_due_) {
    timer_due_ = deadline;
    timer_wake_.Signal();
  }
  return attempt;
}

std::optional<Dispatcher::Flight> Dispatcher::Take(uint64_t tag) {
  auto entry = flights_.extract(tag);
  if (!entry) return std::nullopt;
  deadlines_.erase({entry.mapped().attempt.deadline, tag});
  return std::move(entry.mapped());
}

void Dispatcher::OnAnswer(uint64_t tag, v1::CandidatesResponse& response) {
  absl::ReleasableMutexLock lock(mutex_);
  // Read in this order, a receipt time is never later than the deadline that it passed.
  const absl::Time received = absl::Now();
  const Instant now = BootClock::now();
  const std::optional<Flight> flight = Take(tag);
  if (!flight) return;
  balancer_.Answered(flight->tried.back(), now);
  balancer_.Took(flight->tried.back(), flight->sent, now);
  lock.Release();

  if (now > flight->attempt.deadline) {
    return flight->done({.status = TimedOut(*flight), .gateway = flight->name, .received = received});
  }
  if (absl::Status applied = CheckApplied(flight->to_confirm, response); !applied.ok())
    return flight->done({.status = std::move(applied), .gateway = flight->name, .received = received});
  response.set_tag(flight->callers_tag);
  flight->done({.response = &response, .gateway = flight->name, .received = received});
}

void Dispatcher::OnFailure(uint64_t tag, const absl::Status& status) {
  absl::ReleasableMutexLock lock(mutex_);
  const Instant now = BootClock::now();
  std::optional<Flight> flight = Take(tag);
  if (!flight) return;
  const size_t gateway = flight->tried.back();
  if (HasReason(status)) {
    flight->unmet = status;
    balancer_.CouldNotMeet(gateway, ReasonOf(status), now);
  }
  if (IsGatewaysFault(status)) {
    balancer_.Failed(gateway, now);
    failed_ = true;
  } else if (absl::IsDeadlineExceeded(status)) {
    balancer_.TimedOut(gateway, flight->sent, now);
  } else if (absl::IsResourceExhausted(status)) {
    balancer_.Full(gateway, now);
  } else {
    balancer_.Answered(gateway, now);
  }

  if (MayRetry(status) && now < flight->attempt.deadline && flight->tried.size() < kMaxAttempts) {
    const size_t next = balancer_.Choose(flight->tried, now, ReasonOf(flight->unmet));
    Attempt attempt = Launch(*std::move(flight), next, now);
    const std::shared_ptr<Link> link = gateways_[next].link;
    lock.Release();
    return link->Send({std::move(attempt)});
  }
  lock.Release();
  const bool says_less = !flight->unmet.ok() && (IsGatewaysFault(status) || absl::IsDeadlineExceeded(status));
  flight->done(
      {.status = says_less ? flight->unmet : status, .gateway = flight->name, .received = absl::Now()});
}

void Dispatcher::ExpireFlights() {
  const absl::MutexLock lock(mutex_);
  while (!closing_) {
    const Instant now = BootClock::now();
    timer_due_ = deadlines_.empty() ? Instant::max() : deadlines_.begin()->first;
    if (now < timer_due_) {
      timer_wake_.WaitWithTimeout(&mutex_, absl::FromChrono(timer_due_ - now));
      continue;
    }
    const Flight flight = Take(deadlines_.begin()->second).value();
    balancer_.TimedOut(flight.tried.back(), flight.sent, now);
    mutex_.unlock();
    flight.done({.status = TimedOut(flight), .gateway = flight.name, .received = absl::Now()});
    mutex_.lock();
  }
}

absl::Status Dispatcher::TimedOut(const Flight& flight) const {
  if (!flight.unmet.ok()) return flight.unmet;
  return absl::DeadlineExceededError(
      absl::StrCat("no answer from ", names_[flight.name].ToString(), " before the deadline"));
}

}  // namespace genpin
