#include "medium.hpp"

#include <algorithm>

namespace landfall::disk_sim {
namespace {

void apply_to(Inode::Entries& entries, const Inode::Entries& changes) {
  for (const auto& [name, inode] : changes) {
    entries.erase(name);
    if (inode) entries[name] = inode;
  }
}

}  // namespace

void Inode::change(const Entries& changes) {
  apply_to(entries, changes);
  unsynced.push_back(changes);
}

std::shared_ptr<Inode> Inode::after_power_loss(Random& random) const {
  auto left = std::make_shared<Inode>(Inode{is_folder, data});
  if (data != synced_data && random.chance(0.8)) {
    left->data.resize(random.next() % (data.size() + 1));
    if (random.chance(0.5)) left->data.resize(data.size());
  }
  left->entries = synced_entries;
  for (const Entries& changes : unsynced) {
    if (random.chance(0.5)) apply_to(left->entries, changes);
  }
  for (auto& [name, inode] : left->entries) inode = inode->after_power_loss(random);
  left->synced_data = left->data;
  left->synced_entries = left->entries;
  return left;
}

class Mount::File final : public Output, public Input {
 public:
  File(const Hooks& hooks, std::shared_ptr<Inode> inode)
      : hooks_(hooks), inode_(std::move(inode)) {}

  std::span<std::byte> extend(std::size_t most) override {
    hooks_.before(Call::grow);
    inode_->data.resize(size() + most);
    return std::span(inode_->data).last(most);
  }

  void sync() override try {
    hooks_.before(Call::sync);
    if (!inode_->has_failed) inode_->synced_data = inode_->data;
  } catch (const disk::DiskError&) {
    inode_->has_failed = true;
    throw;
  }

  std::uint64_t size() override { return inode_->data.size(); }

  bool read(std::uint64_t offset, std::span<std::byte> into) override {
    if (!fits(offset, into.size(), size())) return false;
    std::ranges::copy(std::span(inode_->data).subspan(offset, into.size()), into.begin());
    return true;
  }

 private:
  const Hooks& hooks_;
  std::shared_ptr<Inode> inode_;
};

std::shared_ptr<Inode> Mount::find(const Path& path) const {
  std::shared_ptr<Inode> inode = root_;
  for (const Path& name : path.relative_path()) {
    if (!inode->entries.contains(name)) return nullptr;
    inode = inode->entries.at(name);
  }
  return inode;
}

std::shared_ptr<Inode> Mount::require(const Path& path) const {
  if (auto inode = find(path)) return inode;
  throw disk::DiskError(ENOENT, path.string() + " is missing");
}

std::unique_ptr<Mount::Output> Mount::create(const Path& file) {
  hooks_.before(Call::grow);
  hooks_.admit(file);
  const auto inode = std::make_shared<Inode>();
  require(file.parent_path())->change({{file.filename(), inode}});
  return std::make_unique<File>(hooks_, inode);
}

std::unique_ptr<Mount::Input> Mount::open(const Path& file) {
  hooks_.before(Call::read);
  return std::make_unique<File>(hooks_, require(file));
}

void Mount::overwrite(const Path& file, Bytes bytes) {
  hooks_.before(Call::change);
  require(file)->data.assign(bytes.begin(), bytes.end());
}

std::vector<std::string> Mount::list(const Path& folder) {
  hooks_.before(Call::read);
  std::vector<std::string> names;
  if (const auto inode = find(folder)) {
    for (const auto& [name, entry] : inode->entries) names.push_back(name);
  }
  return names;
}

void Mount::make_folder(const Path& folder) {
  hooks_.before(Call::grow);
  if (find(folder)) return;
  require(folder.parent_path())
      ->change({{folder.filename(), std::make_shared<Inode>(Inode{true})}});
}

void Mount::sync_folder(const Path& folder) {
  hooks_.before(Call::sync);
  const auto inode = require(folder);
  inode->synced_entries = inode->entries;
  inode->unsynced.clear();
}

void Mount::rename(const Path& from, const Path& to) {
  hooks_.before(Call::change);
  if (const auto old = find(to); old && !old->entries.empty())
    throw disk::DiskError(ENOTEMPTY, to.string() + " is not empty");
  const auto moved = require(from);
  require(from.parent_path())->change({{from.filename(), nullptr}, {to.filename(), moved}});
}

bool Mount::remove_entry(const Path& path) {
  hooks_.before(Call::change);
  const auto inode = find(path);
  if (inode && !inode->entries.empty()) return false;
  if (inode) require(path.parent_path())->change({{path.filename(), nullptr}});
  return true;
}

}  // namespace landfall::disk_sim
